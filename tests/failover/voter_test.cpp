#include "failover/voter.hpp"

#include <gmock/gmock.h>

#include "failover/heartbeat_codec.hpp"
#include "failover/witness.hpp"

namespace pomona::failover {
namespace {

constexpr Member kFirst{RelayId{0}, Incarnation{10}};
constexpr Member kSecond{RelayId{1}, Incarnation{11}};
constexpr Duration kGrant = 10ms;

// A released format: this text must stay readable.
constexpr const char* kVersion2Record =
    R"({"version":2,"generation":"7","author":"10","origin":"11","epoch_limit":264,"is_challenged":false,"sets":[)"
    R"({"generation":"6","epoch_floor":256,"voters":[{"id":0,"incarnation":"10"},{"id":257,"incarnation":"12"}],)"
    R"("challengers":[],"follows_lost_set":false}],)"
    R"("virtual_endpoints":{"first_address":3325256768,"address_count":16,"first_port":16384,"port_count":49152},)"
    R"("relays":[0,1]})";

class VoterTest : public testing::Test {
 protected:
  VoteReply send_request(VoteRequest request, Duration echo_age = {}) {
    const Heartbeat heartbeat{.timestamp = now - request_age,
                              .echo = now - echo_age,
                              .record = *decode_record(kVersion2Record),
                              .body = std::move(request)};
    return std::get<VoteReply>(voter.handle_request(heartbeat, now).body);
  }

  bool request_promise(Member proposer, std::uint64_t round) {
    const Ballot ballot{6, round, proposer.incarnation};
    return send_request({ballot}).promised == ballot;
  }

  // Under round 1 of kFirst.
  bool request_grant(Member active, std::uint64_t sequence, Duration echo_age = {}) {
    const VoteRequest request{Ballot{6, 1, kFirst.incarnation}, View{.sequence = sequence, .active = active}, kGrant};
    return send_request(request, echo_age).grant_duration == kGrant;
  }

  TimePoint now{1h};
  Duration request_age{};
  Voter voter{"", Incarnation{12}, now};
};

TEST_F(VoterTest, PromisesAnotherProposerOnlyAfterTheGrantAndThenRefusesRenewals) {
  ASSERT_TRUE(request_grant(kFirst, 1));
  now += kGrant - 1ns;
  EXPECT_FALSE(request_promise(kSecond, 2));
  now += 1ns;
  EXPECT_TRUE(request_promise(kSecond, 2));
  EXPECT_FALSE(request_grant(kFirst, 1));
}

TEST_F(VoterTest, GrantsOnlyWithARecentEcho) {
  EXPECT_FALSE(request_grant(kFirst, 1, kGrant + 1ns));
  EXPECT_FALSE(request_grant(kFirst, 1, -1ns));
  EXPECT_TRUE(request_grant(kFirst, 1, kGrant));
}

TEST_F(VoterTest, GrantOfAnOvertakenRequestCountsFromTheReceiptOfTheNewestOne) {
  send_request({});
  now += 4ms;
  request_age = 5ms;
  ASSERT_TRUE(request_grant(kFirst, 1));
  EXPECT_EQ(voter.get_grant_expiry(), now - 4ms + kGrant);
}

TEST_F(VoterTest, HandoverMovesTheGrantForGood) {
  ASSERT_TRUE(request_grant(kFirst, 1));
  ASSERT_TRUE(request_grant(kSecond, 2));
  EXPECT_FALSE(request_grant(kFirst, 1));
  EXPECT_FALSE(request_promise(kFirst, 2));
  EXPECT_TRUE(request_promise(kSecond, 2));
}

TEST_F(VoterTest, RestartKeepsTheVoteAndTheGrant) {
  ASSERT_TRUE(request_grant(kFirst, 1));
  const std::string state = voter.take_changed_state().value();
  now += 1s;
  ASSERT_TRUE(request_grant(kFirst, 1));
  EXPECT_FALSE(voter.take_changed_state());
  voter = Voter(state, Incarnation{13}, now);
  EXPECT_EQ(voter.get_incarnation(), Incarnation{12});
  EXPECT_EQ(send_request({}).view->active, kFirst);
  now += kGrant - 1ns;
  EXPECT_FALSE(request_promise(kSecond, 2));
  EXPECT_EQ(Voter("damaged", Incarnation{13}, now).get_incarnation(), Incarnation{13});
}

// Two groups have the same id and differ in `first_port`. The witness serves the first, and refuses the second.
class WitnessOwnerTest : public testing::Test, protected Witness::Storage {
 protected:
  void SetUp() override {
    second_record.id = {8, Incarnation{20}};
    second_record.origin = Incarnation{20};
    second_record.virtual_endpoints.first_port = 8192;
    ASSERT_EQ(send_request(first_record), "");
    ASSERT_THAT(send_request(second_record), testing::HasSubstr("check group"));
  }

  // Returns the reason for the witness's refusal, or an empty string if it replies.
  std::string send_request(const Record& record, std::optional<View> view = std::nullopt) {
    const Heartbeat request{.destination = make_witness_id(0),
                            .requester = record.origin,
                            .timestamp = now,
                            .record_id = record.id,
                            .record = record,
                            .body = VoteRequest{.ballot = view ? std::optional(Ballot{}) : std::nullopt,
                                                .view = std::move(view),
                                                .virtual_endpoints = record.virtual_endpoints}};
    const Result<std::string> reply = witness->handle_datagram(to_bytes(codec.encode_heartbeat(request)), now);
    if (reply) last_reply = codec.decode_heartbeat(to_bytes(*reply)).value();
    return reply ? "" : reply.error();
  }

  // Its active is answered, and from then on its other relays too, by a voter that has none of the earlier votes.
  void expect_first_group_has_own_voter() {
    const Incarnation second_incarnation = std::get<VoteReply>(last_reply.body).incarnation;
    EXPECT_EQ(send_request(first_record, View{.epoch = Epoch{1}, .sequence = 1, .active = kFirst}), "");
    EXPECT_EQ(send_request(first_record), "");
    EXPECT_EQ(last_reply.record_id, first_record.id);
    EXPECT_THAT(std::get<VoteReply>(last_reply.body).incarnation,
                testing::Not(testing::AnyOf(Incarnation{12}, second_incarnation)));
    EXPECT_EQ(send_request(second_record), "");
    EXPECT_EQ(last_reply.record_id, second_record.id);
  }

  std::unique_ptr<Witness> make_witness(Incarnation incarnation) {
    Witness::Storage& storage = *this;
    return std::make_unique<Witness>("secret", incarnation, storage);
  }

  std::string load_state(GroupId /*group*/, VoterId /*voter*/) override { return stored_state; }
  void store_state(GroupId /*group*/, VoterId /*voter*/, const std::string& state) override { stored_state = state; }

  TimePoint now{1h};
  HeartbeatCodec codec{"secret"};
  Record first_record = decode_record(kVersion2Record).value();
  Record second_record = first_record;
  Heartbeat last_reply;
  std::string stored_state;
  std::unique_ptr<Witness> witness = make_witness(Incarnation{12});
};

TEST_F(WitnessOwnerTest, RunningGroupRegainsAWitnessThatReboots) {
  stored_state.clear();
  witness = make_witness(Incarnation{100});
  send_request(second_record);
  expect_first_group_has_own_voter();
}

TEST_F(WitnessOwnerTest, RunningGroupRegainsAWitnessThatIsCutOffForASecond) {
  now += 1s;
  send_request(second_record);
  expect_first_group_has_own_voter();
}

TEST(Record, EncodesFormatVersion2) {
  EXPECT_EQ(encode_record(decode_record(kVersion2Record).value()), kVersion2Record);
}

TEST(HeartbeatCodec, RefusesVersion1ByName) {
  const HeartbeatCodec codec("secret");
  EXPECT_EQ(codec.decode_heartbeat(to_bytes(codec.append_tag("\x08\x01"))).error(),
            "heartbeat version is 1, expected 2 to 2");
}

TEST(HeartbeatCodec, LargestHeartbeatFitsInOneFrame) {
  constexpr std::uint64_t kCount = 1 << 24;
  const Ballot ballot{kCount, kCount, Incarnation{1}};
  View view{Epoch{kCount}, kCount, EpochCause::switchover, kSecond};
  VoterSet set{kCount, Epoch{kCount}};
  RelayState relay{Incarnation{1}, {}, Health::healthy,   true,     true,  1000,
                   1024,           {}, kMaxLeaseDuration, 100'000h, kCount};
  VoteReply reply{Incarnation{1}, ballot, ballot, {}, kMaxLeaseDuration, kMaxLeaseDuration, kCount};
  for (std::size_t index = 0; index < kMaxVoterCount; ++index) {
    set.voters.push_back({relay.configured_voters.emplace_back(make_witness_id(index)), Incarnation{1}});
    const auto id = static_cast<RelayId>(200 + index);
    if (index < kMaxWitnessCount) relay.witness_host_ids[make_witness_id(index)] = UINT32_MAX;
    if (index < kMaxRelayCount) reply.relay_silences[id] = 1s;
    if (index + 1 < kMaxRelayCount) view.standbys.push_back({id, Incarnation{1}});
  }
  relay.view = reply.view = view;
  const Record record{{kCount, Incarnation{1}}, Incarnation{1}, Epoch{kCount}, true, std::vector(kMaxSetCount, set)};
  const TimePoint time(100'000h);
  const HeartbeatCodec codec("secret");
  const Result<Heartbeat> decoded = codec.decode_heartbeat(to_bytes(codec.encode_heartbeat(
      {GroupId{65535}, VoterId{200}, VoterId{201}, Incarnation{1}, time, time, record.id, record, relay, reply})));
  ASSERT_TRUE(decoded) << decoded.error();
  EXPECT_EQ(decoded->record, record);
  EXPECT_EQ(decoded->relay->witness_host_ids, relay.witness_host_ids);
  EXPECT_EQ(decoded->relay->switchover_id, kCount);
}

}  // namespace
}  // namespace pomona::failover
