// Witnesses that move to other hosts, and records from another history of the same group.
#include <gtest/gtest-spi.h>

#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

class MovedWitnessTest : public GroupTest {
 protected:
  // Each id then names a voter without state, while the previous voter of that id keeps running.
  void swap_witness_addresses(int relay_index) {
    std::vector<VoterAddress> voters = list_voters(relay_index);
    std::swap(voters.at(2).id, voters.at(3).id);
    ASSERT_TRUE(get_coordinator(relay_index).set_voters(voters));
  }
};

TEST_F(MovedWitnessTest, VotesOnlyOnceEveryRelayHasItsNewAddress) {
  for (const int index : {2, 0, 1}) {
    swap_witness_addresses(index);
    EXPECT_EQ(measure_outage(1500ms), 0ms);
    EXPECT_EQ(count_stored_voters(), index == 1 ? 5U : 3U);
  }
  EXPECT_EQ(chosen_view, initial_view);
}

TEST_F(MovedWitnessTest, PartitionDuringTheMoveLeavesOneActive) {
  for (const int index : {1, 2}) {
    swap_witness_addresses(index);
    set_cut(0, index, true);
    set_cut(index, 0, true);
  }
  advance_time(3s);
  EXPECT_TRUE(is_serving(0));
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

// The parameter is the generation that the earlier installation has reached.
class ReusedWitnessTest : public GroupTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void restore_earlier_vote(int index) {
    const Member active{RelayId{10}, Incarnation{0xbac0}};
    const VoterSet set{.generation = GetParam(), .voters = {{VoterId{10}, active.incarnation}}};
    const Record record{
        {GetParam(), active.incarnation}, active.incarnation, Epoch{900}, false, {set}, {}, {active.relay}};
    const VoteRequest request{Ballot{GetParam(), 50, active.incarnation},
                              View{Epoch{800}, 1000, EpochCause::switchover, active}, 14ms};
    Voter voter("", Incarnation{0xbac1}, {});
    voter.handle_request({.sender = VoterId{10}, .record = record, .body = request}, {});
    set_voter_state(index, voter.take_changed_state().value());
    start_node(index);
  }
};

INSTANTIATE_TEST_SUITE_P(Generation, ReusedWitnessTest, testing::Values(1, 2, 3, 4, 9000));

TEST_P(ReusedWitnessTest, JoinsARunningGroupWithoutATakeover) {
  for (const int index : {0, 1, 2}) {
    std::vector<VoterAddress> voters = list_voters(index);
    voters.resize(2);
    ASSERT_TRUE(get_coordinator(index).set_voters(voters));
  }
  advance_time(100ms);
  for (const int index : {3, 4}) restore_earlier_vote(index);
  for (const int index : {1, 2, 0}) {
    ASSERT_TRUE(get_coordinator(index).set_voters(list_voters(index)));
    EXPECT_EQ(measure_outage(500ms), 0ms);
  }
  EXPECT_EQ(chosen_view, initial_view);
  EXPECT_EQ(count_stored_voters(), 5U);
  kill_node(0);
  kill_node(1);
  EXPECT_LT(wait_until_takeover(), 20ms);
}

class ForkedBackupTest : public GroupTest {
 protected:
  // The backup has the group's origin and a higher generation, and lists incarnations from before a power loss.
  void expect_overwritten_backup(std::uint8_t relay_id_offset) {
    Record backup = get_stored_record();
    VoterSet& set = backup.sets.back();
    set.generation = backup.id.generation += 20;
    set.challengers.clear();
    for (VoterMember& voter : set.voters) {
      voter.incarnation = Incarnation{to_underlying(voter.incarnation) ^ 2};
      if (!is_witness(voter.id)) voter.id = static_cast<VoterId>(to_underlying(voter.id) + relay_id_offset);
    }
    for (RelayId& relay : backup.relays) relay = static_cast<RelayId>(to_underlying(relay) + relay_id_offset);
    restore_store(encode_record(backup));
    EXPECT_EQ(measure_outage(), 0ms);
    EXPECT_EQ(chosen_view, initial_view);
    EXPECT_TRUE(is_store_current());
  }
};

TEST_F(ForkedBackupTest, RunningGroupOverwritesIt) { expect_overwritten_backup(0); }

TEST_F(ForkedBackupTest, RunningGroupWithOtherRelayIdsOverwritesIt) { expect_overwritten_backup(10); }

class UnrelatedBackupTest : public GroupTest {
 protected:
  // Every voter loses its state before the active has overwritten the backup, which lists `relays`.
  void restore_and_reboot(std::vector<RelayId> relays) {
    Record backup = decode_record(make_unrelated_backup()).value();
    backup.relays = std::move(relays);
    restore_store(encode_record(backup));
    for (int index = 0; index < get_node_count(); ++index) reboot_node(index);
  }
};

TEST_F(UnrelatedBackupTest, RebootedRelaysThatItListsStart) {
  restore_and_reboot({RelayId{0}, RelayId{1}});
  EXPECT_LT(wait_until_settled(), 1s);
}

// They cannot tell it from the record of a group that has removed them.
TEST_F(UnrelatedBackupTest, KnownIssueRebootedRelaysThatItOmitsNeedARecovery) {
  restore_and_reboot({RelayId{10}, RelayId{11}});
  const Duration settling_time = wait_until_settled();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(settling_time, 5s), "settling_time");
  ASSERT_TRUE(get_coordinator(0).recover_group(get_local_time(0)));
  EXPECT_LT(wait_until_settled(), 2s);
}

}  // namespace
}  // namespace pomona::failover
