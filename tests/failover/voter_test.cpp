#include "failover/voter.hpp"

#include <gmock/gmock.h>

#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {
namespace {

constexpr Member kFirst{RelayId{0}, Incarnation{10}};
constexpr Member kSecond{RelayId{1}, Incarnation{11}};
constexpr Duration kGrant = 10ms;

class VoterTest : public testing::Test {
 protected:
  VoteReply answer_request(const VoteRequest& request, Duration echo_age = {}) {
    const Heartbeat heartbeat{.timestamp = now - request_age, .echo = now - echo_age, .body = request};
    return std::get<VoteReply>(voter.handle_request(heartbeat, now).body);
  }

  // Returns the reply to a repetition of `request` after the vote has been synced.
  VoteReply send_request(const VoteRequest& request, Duration echo_age = {}) {
    answer_request(request, echo_age);
    if (const std::optional<Vote> vote = voter.start_write(now)) {
      stored_vote = *vote;
      voter.handle_write_result({}, now);
    }
    return answer_request(request, echo_age);
  }

  bool request_promise(Member proposer, std::uint64_t round) {
    const Ballot ballot{6, round, proposer.incarnation};
    return send_request({ballot}).promised == ballot;
  }

  // Under round 1 of kFirst.
  static VoteRequest make_accept_request(Member active, std::uint64_t sequence, Duration grant_duration = kGrant) {
    const View view{.sequence = sequence, .active = active, .voters = {{{VoterId{0}, Incarnation{12}}}}};
    return {Ballot{6, 1, kFirst.incarnation}, view, grant_duration};
  }

  bool request_grant(Member active, std::uint64_t sequence, Duration echo_age = {}) {
    return send_request(make_accept_request(active, sequence), echo_age).grant_duration == kGrant;
  }

  Vote stored_vote;
  TimePoint now{1h};
  Duration request_age{};
  Voter voter{Vote{}, Incarnation{12}, now};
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
  now += 1s;
  ASSERT_EQ(answer_request(make_accept_request(kFirst, 1)).grant_duration, kGrant);
  EXPECT_FALSE(voter.start_write(now));
  voter = Voter(stored_vote, Incarnation{13}, now);
  EXPECT_EQ(answer_request({}).incarnation, Incarnation{12});
  EXPECT_FALSE(answer_request({}).view) << "the previous process may not have synced it";
  EXPECT_EQ(send_request({}).view->active, kFirst);
  now += kGrant - 1ns;
  EXPECT_FALSE(request_promise(kSecond, 2));
}

TEST_F(VoterTest, ShowsAPromiseOnlyOnceItIsSynced) {
  send_request({});
  const VoteRequest request{Ballot{6, 2, kSecond.incarnation}};
  EXPECT_EQ(answer_request(request).disk_state, DiskState::syncing);
  ASSERT_TRUE(voter.start_write(now));
  EXPECT_EQ(answer_request(request).promised, Ballot{});
  voter.handle_write_result(make_error("disk is full"), now);
  EXPECT_EQ(answer_request(request).promised, Ballot{});
  EXPECT_EQ(answer_request(request).disk_state, DiskState::failed);
  EXPECT_EQ(voter.describe_disk_error(now), "disk is full");
  EXPECT_FALSE(voter.start_write(now));
  now += 100ms;
  EXPECT_EQ(send_request(request).promised, request.ballot);
  EXPECT_EQ(answer_request(request).disk_state, DiskState::synced);
}

TEST_F(VoterTest, GrantsOnlyUnderASyncedBallotButWhileAViewIsBeingSynced) {
  EXPECT_EQ(answer_request(make_accept_request(kFirst, 1)).grant_duration, 0ms);
  ASSERT_TRUE(request_grant(kFirst, 1));
  const VoteReply reply = answer_request(make_accept_request(kFirst, 2));
  EXPECT_EQ(reply.grant_duration, kGrant);
  EXPECT_EQ(reply.view->sequence, 1U);
}

TEST_F(VoterTest, GrantsNoLongerThanARestartWouldWait) {
  ASSERT_TRUE(request_grant(kFirst, 1));
  const VoteRequest request = make_accept_request(kFirst, 1, 100ms);
  EXPECT_EQ(answer_request(request).grant_duration, stored_vote.max_grant_duration);
  EXPECT_EQ(send_request(request).grant_duration, 100ms);
}

TEST(HeartbeatCodec, RefusesVersion1ByName) {
  const HeartbeatCodec codec("secret");
  EXPECT_EQ(codec.decode_heartbeat(to_bytes(codec.append_tag("\x08\x01"))).error(),
            "heartbeat version is 1, expected 2 to 2");
}

TEST(HeartbeatCodec, LargestHeartbeatFitsInOneFrameAndLargestVoteInOneSector) {
  constexpr std::uint64_t kCount = 1 << 24;
  const Ballot ballot{kCount, kCount, Incarnation{1}};
  View view{Epoch{kCount}, kCount, EpochCause::switchover, kSecond, {}, kFeatureLevel};
  RelayState relay{Incarnation{1},    {},       Health::healthy, true, {1, 1, 1, 1, 1024, 1024}, {},
                   kMaxLeaseDuration, 100'000h, kCount};
  relay.media_reply_ages.fill(kAbsenceTimeout);
  relay.suspects_media_fault = true;
  VoteReply reply{Incarnation{1},    ballot,       ballot, {}, kMaxLeaseDuration, kMaxLeaseDuration, {},
                  DiskState::failed, Epoch{kCount}};
  for (std::size_t index = 0; index < kMaxVoterCount; ++index) {
    view.voters.current.push_back({relay.configured_voters.emplace_back(make_witness_id(index)), Incarnation{1}});
    const auto id = static_cast<RelayId>(200 + index);
    if (index < kMaxWitnessCount) relay.witness_fingerprints[make_witness_id(index)] = UINT32_MAX;
    if (index < kMaxRelayCount) reply.relay_silences[id] = 1s;
    if (index + 1 < kMaxRelayCount) view.standbys.push_back({id, Incarnation{1}});
  }
  view.voters.next = view.voters.current;
  relay.view = reply.view = view;
  const TimePoint time(100'000h);
  const HeartbeatCodec codec("secret");
  const Result<Heartbeat> decoded = codec.decode_heartbeat(to_bytes(
      codec.encode_heartbeat({GroupId{65535}, VoterId{200}, VoterId{201}, Incarnation{1}, time, time, relay, reply})));
  ASSERT_TRUE(decoded) << decoded.error();
  EXPECT_EQ(decoded->relay->view, view);
  EXPECT_EQ(decoded->relay->witness_fingerprints, relay.witness_fingerprints);
  EXPECT_EQ(decoded->relay->switchover_id, kCount);

  constexpr std::size_t kFileHeaderSize = 24;
  const Vote vote{Incarnation{1}, ballot, ballot, view, kMaxLeaseDuration, VirtualEndpointSpace{Ipv4Address{1}, 256},
                  Epoch{kCount}};
  EXPECT_LE(kFileHeaderSize + encode_vote(vote).size(), 512U);
}

// Eight of nine voters are being replaced. The removed ones that a quorum does not need are no longer listed.
TEST(HeartbeatSize, LargestReplyFits) {
  constexpr Incarnation kIncarnation{UINT64_MAX};
  const Ballot ballot{1000, 1'000'000, kIncarnation};
  View view{Epoch{1'000'000}, 100'000'000, EpochCause::switchover, {RelayId{1}, kIncarnation}, {}, kFeatureLevel};
  RelayState relay{.incarnation = kIncarnation,
                   .delivery = {1, 1, 0.5, 1, 200, 200},
                   .lease_duration = kMaxLeaseDuration,
                   .group_time = std::chrono::years(20),
                   .switchover_id = 100,
                   .media_reply_ages = {1s, 1s, 1s}};
  VoteReply vote{kIncarnation, ballot, ballot, {}, kMaxLeaseDuration, kMaxLeaseDuration};
  vote.journal = {kIncarnation, kIncarnation, view.epoch, view.epoch, 1ULL << 40, true, true};
  for (std::uint8_t number = 1; number <= 9; ++number) {
    for (const VoterId id : {VoterId{number}, make_witness_id(number)}) {
      if (id == make_witness_id(1)) continue;
      if (number <= 5) view.voters.current.push_back({id, kIncarnation});
      if (number == 1 || number > 5) {
        view.voters.next.push_back({id, kIncarnation});
        relay.configured_voters.push_back(id);
        if (is_witness(id)) relay.witness_fingerprints[id] = UINT32_MAX;
      }
      if (number == 1 || number > 5 || (is_witness(id) && number > 1)) view.journals[id] = kIncarnation;
      relay.connected_voters.push_back(id);
    }
    if (number > 5) view.standbys.push_back({RelayId{number}, kIncarnation});
    if (number > kMaxRelayCount) continue;
    vote.relay_silences[RelayId{number}] = kAbsenceTimeout;
    vote.offers[RelayId{number}] = relay.delivery;
  }
  relay.media_voters = relay.connected_voters;
  relay.view = vote.view = view;
  const TimePoint time{std::chrono::years(10)};
  const Heartbeat reply{GroupId{255}, VoterId{1}, VoterId{2}, kIncarnation, time, time, relay, vote};
  EXPECT_LE(HeartbeatCodec("secret").encode_heartbeat(reply).size(), kMaxHeartbeatSize);
}

}  // namespace
}  // namespace pomona::failover
