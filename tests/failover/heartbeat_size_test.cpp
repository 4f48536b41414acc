#include <gtest/gtest.h>

#include "failover/config.hpp"
#include "failover/heartbeat_codec.hpp"

namespace pomona::failover {
namespace {

TEST(HeartbeatCodec, LargestHeartbeatWithChallengersFitsInOneFrame) {
  constexpr std::uint64_t kCount = 1 << 24;
  const Ballot ballot{kCount, kCount, Incarnation{1}};
  View view{Epoch{kCount}, kCount, EpochCause::switchover, {RelayId{200}, Incarnation{1}}};
  VoterSet set{.generation = kCount, .epoch_floor = Epoch{kCount}, .follows_lost_set = true};
  Record record{{kCount, Incarnation{1}}, Incarnation{1}, Epoch{kCount}, true};
  record.virtual_endpoints = {Ipv4Address{1}, 256, 16384, 49152};
  RelayState relay{.incarnation = Incarnation{1},
                   .is_leaving = true,
                   .reaches_store = true,
                   .media_loss_permille = 1000,
                   .reachable_engine_count = 1024,
                   .lease_duration = kMaxLeaseDuration,
                   .group_time = 100'000h,
                   .switchover_id = kCount,
                   .media_reply_ages = {kAbsenceTimeout, kAbsenceTimeout},
                   .store_state = StoreState::current,
                   .store_read_age = kMaxLeaseDuration};
  VoteReply reply{Incarnation{1}, ballot, ballot, {}, kMaxLeaseDuration, kMaxLeaseDuration, kCount, {}, Incarnation{1}};
  for (std::size_t index = 0; index < kMaxRelayCount; ++index) {
    const RelayId id = record.relays.emplace_back(static_cast<RelayId>(200 + index));
    set.voters.push_back({relay.configured_voters.emplace_back(to_voter_id(id)), Incarnation{index + 1}});
    reply.relay_silences[id] = 100'000h;
    if (index > 0) view.standbys.push_back({id, Incarnation{1}});
  }
  set.challengers = set.voters;
  for (std::size_t index = 0; index < kMaxWitnessCount; ++index) {
    set.voters.push_back({relay.configured_voters.emplace_back(make_witness_id(index)), Incarnation{1}});
    relay.witness_host_ids[make_witness_id(index)] = UINT32_MAX;
  }
  relay.view = reply.view = view;
  record.sets.assign(kMaxSetCount, set);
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
