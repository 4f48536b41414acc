// The heartbeats of release 0.2.0, which names its voters in a record instead of in the view.
#include <gmock/gmock.h>

#include "failover/heartbeat_codec.hpp"
#include "failover/proto_conversion.hpp"
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

class Release02Test : public testing::Test {
 protected:
  Release02Test() {
    for (const std::uint64_t generation : {6, 7}) {
      proto::GroupRecord::VoterSet& set = *record.add_sets();
      set.set_generation(generation);
      set.add_voters()->set_incarnation(generation);
    }
  }

  // Returns the witness's reply to an accept request in generation 6, after it has synced its vote.
  VoteReply request_acceptance(std::uint64_t sequence, bool has_record) {
    proto::Heartbeat message;
    message.set_version(2);
    message.set_destination(to_underlying(kFirstWitness));
    if (has_record) *message.mutable_record() = record;
    message.mutable_request()->mutable_ballot()->set_generation(6);
    message.mutable_request()->mutable_view()->set_sequence(sequence);
    message.mutable_request()->set_grant_duration_ns(Duration(14ms).count());
    const Heartbeat request = codec.decode_heartbeat(to_bytes(codec.append_tag(message.SerializeAsString()))).value();
    voter.handle_request(request, {});
    if (voter.start_write({})) voter.handle_write_result({}, {});
    return std::get<VoteReply>(voter.handle_request(request, {}).body);
  }

  const HeartbeatCodec codec{"secret"};
  proto::GroupRecord record;
  Voter voter{Vote{}, Incarnation{1}, {}};
};

TEST_F(Release02Test, ViewHasTheVotersOfItsBallotsSet) {
  EXPECT_THAT(request_acceptance(1, true).view->voters.current, testing::ElementsAre(VoterMember{{}, Incarnation{6}}));
}

TEST_F(Release02Test, RequestWithoutARecordOnlyRenews) {
  const std::optional<View> view = request_acceptance(1, true).view;
  EXPECT_EQ(request_acceptance(1, false).grant_duration, 14ms);
  const VoteReply reply = request_acceptance(2, false);
  EXPECT_EQ(reply.grant_duration, 0ms);
  EXPECT_EQ(reply.view, view);
}

TEST_F(Release02Test, ReplyWaivesEveryChallenge) {
  const std::string datagram = codec.encode_heartbeat({.body = VoteReply{}});
  proto::Heartbeat message;
  ASSERT_TRUE(message.ParseFromString(datagram.substr(0, datagram.size() - 8)));
  EXPECT_EQ(message.reply().waived_generation(), INT64_MAX);
}

// Release 0.2.0 sends the same fields, apart from the scores and the third reply age.
TEST(Release02Delivery, IsInferredFromTheHealthOfAHeartbeatWithoutScores) {
  const HeartbeatCodec codec{"secret"};
  const RelayState relay{.incarnation = Incarnation{1},
                         .delivery = {.score = 0.9, .loss = 0.1, .reachable_engine_count = 2}};
  const std::string datagram = codec.encode_heartbeat({.relay = relay});
  proto::Heartbeat message;
  ASSERT_TRUE(message.ParseFromString(datagram.substr(0, datagram.size() - 8)));
  EXPECT_EQ(message.relay().health(), 3U);
  message.mutable_relay()->clear_scores();
  message.mutable_relay()->mutable_media_reply_ages_ns()->RemoveLast();
  const auto decode_state = [&](std::uint32_t health) {
    message.mutable_relay()->set_health(health);
    return codec.decode_heartbeat(to_bytes(codec.append_tag(message.SerializeAsString()))).value().relay.value();
  };
  EXPECT_EQ(decode_state(3).health, Health::healthy);
  EXPECT_EQ(decode_state(3).delivery.score, 0.9);
  EXPECT_EQ(decode_state(3).delivery.confirmed_engine_count, 2U);
  EXPECT_EQ(decode_state(3).media_reply_ages[kLinkPath], 0ms);
  EXPECT_LT(decode_state(2).delivery.score, 0.5);
  EXPECT_EQ(decode_state(1).health, Health::no_media);
}

TEST(FeatureLevel, VotersChangeOnlyOnceItHasRisen) {
  SimulatedGroup group(1);
  group.edit_config = [](Config& config) { config.feature_level = FeatureLevel::release_0_2; };
  group.start_node(2);
  group.advance_time(100ms);
  const VoterSets voters = group.chosen_view.voters;
  group.replace_disk(4);
  group.advance_time(1s);
  EXPECT_EQ(group.chosen_view.voters, voters);
  group.edit_config = nullptr;
  group.start_node(2);
  group.advance_time(100ms);
  EXPECT_TRUE(group.chosen_view.voters.contains({make_witness_id(4), group.disks[4].load_vote().incarnation}));
}

}  // namespace
}  // namespace pomona::failover
