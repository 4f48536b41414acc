// Relays whose group or virtual endpoints differ from those of their peers.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

void change_first_port(Config& config) { config.virtual_endpoints.first_port = 8192; }

// The parameter is the number of witnesses.
class MismatchTest : public GroupTest, public testing::WithParamInterface<int> {
 protected:
  MismatchTest() : GroupTest({3, GetParam()}) {}

  bool is_listed(int index) const { return chosen_view.has_standby(get_relay(index).member); }
  // Runs for 2.5 s if that holds.
  bool stays_excluded(int index) {
    const TimePoint end_time = get_time() + 2500ms;
    wait_until([&] { return is_listed(index) || has_lease(index) || get_time() >= end_time; });
    return get_time() >= end_time;
  }
};

INSTANTIATE_TEST_SUITE_P(WitnessCount, MismatchTest, testing::Values(0, 2));

TEST_P(MismatchTest, RelayWithOtherVirtualEndpointsIsRefusedUntilItsFileIsCorrected) {
  edit_config = change_first_port;
  allows_witness_refusals = true;
  start_node(2);
  EXPECT_TRUE(stays_excluded(2));
  EXPECT_THAT(trace, HasSubstr("relay 2: event=vote_discarded"));
  EXPECT_THAT(get_coordinator(0).handle_datagram(to_bytes(links[2][0].last_datagram), {}, get_local_time(0)).error(),
              HasSubstr("[virtual_endpoints] of relay-2"));
  edit_config = [](Config&) {};
  start_node(2);
  EXPECT_LT(wait_until_settled(), 100ms);
  EXPECT_EQ(chosen_view.epoch, initial_view.epoch);
}

TEST_P(MismatchTest, RelayWithOtherVirtualEndpointsDoesNotTakeOver) {
  edit_config = change_first_port;
  allows_witness_refusals = true;
  start_node(2);
  kill_node(0);
  kill_node(1);
  EXPECT_TRUE(stays_excluded(2));
}

TEST_P(MismatchTest, VirtualEndpointsChangeOnceAllRelaysAgreeAndTheWitnessesAreReset) {
  edit_config = change_first_port;
  allows_witness_refusals = true;
  for (const int index : {2, 1}) {
    start_node(index);
    EXPECT_TRUE(stays_excluded(index));
  }
  start_node(0);
  for (int index = size.relay_count; index < get_node_count(); ++index) {
    EXPECT_TRUE(stays_excluded(0));
    replace_disk(index);
  }
  EXPECT_LT(wait_until_settled(), 100ms);
  EXPECT_GT(chosen_view.epoch, initial_view.epoch);
}

TEST_P(MismatchTest, RelayWithAnotherGroupStartsNoSecondGroupOnTheSameVirtualEndpoints) {
  edit_config = [](Config& config) { config.group = GroupId{1}; };
  replace_disk(2);
  EXPECT_TRUE(stays_excluded(2));
}

TEST_P(MismatchTest, RemovedRelayDoesNotTakeOver) {
  edit_config = [](Config&) {};
  kill_node(2);
  for (const int index : {0, 1}) {
    std::vector<VoterAddress> voters = list_voters(index);
    std::erase_if(voters, [](const VoterAddress& voter) { return voter.id == VoterId{2}; });
    ASSERT_TRUE(get_coordinator(index).set_voters(voters));
  }
  advance_time(100ms);
  reboot_node(2);
  advance_time(500ms);
  for (const int index : {0, 1}) pause_relay(index, 500ms);
  EXPECT_TRUE(stays_excluded(2));
  EXPECT_TRUE(is_serving(0) || is_serving(1));
}

class SharedWitnessTest : public GroupTest {
 protected:
  static constexpr int kSecondGroupIndex = 5;

  SharedWitnessTest() { allows_witness_refusals = true; }

  // Until `end_time`, a relay with this group's id, other virtual endpoints and a higher ballot polls both witnesses.
  void poll_from_second_group(TimePoint end_time) {
    const Ballot ballot = make_unrelated_vote(9000).promised;
    for (const int index : {3, 4}) {
      const Heartbeat request{
          .destination = make_witness_id(index),
          .requester = ballot.proposer,
          .timestamp = get_time(),
          .body = VoteRequest{.ballot = ballot, .virtual_endpoints = VirtualEndpointSpace{.first_port = 8192}}};
      replay_datagram(kSecondGroupIndex, index, codec.encode_heartbeat(request));
    }
    if (get_time() < end_time) schedule_task(1ms, [=, this] { poll_from_second_group(end_time); });
  }

  void expect_takeover_with_witnesses() {
    // Each absence of a witness costs two views.
    initial_view.sequence = chosen_view.sequence;
    initial_view.journals.at(get_voter_id(3)) = find_replica(3)->get_journal_report().id;
    EXPECT_EQ(chosen_view, initial_view);
    kill_node(0);
    kill_node(1);
    EXPECT_LT(wait_until_takeover(), 20ms);
  }

  HeartbeatCodec codec{"secret"};
};

TEST_F(SharedWitnessTest, RefusesASecondGroupWithTheSameIdEvenAfterARestart) {
  poll_from_second_group(TimePoint::max());
  for (const int index : {3, 4}) {
    start_node(index);
    EXPECT_EQ(measure_outage(), 0ms);
    EXPECT_TRUE(links.at(index)[kSecondGroupIndex].last_datagram.empty());
  }
  expect_takeover_with_witnesses();
}

TEST_F(SharedWitnessTest, RejoinsAfterACutOrARebootAlthoughASecondGroupPollsIt) {
  poll_from_second_group(TimePoint::max());
  for (const bool is_reboot : {false, true}) {
    for (const bool is_cut : {true, false}) {
      for (const int index : {0, 1, 2}) set_cut(index, 3, is_cut);
      if (is_cut && is_reboot) reboot_node(3);
      EXPECT_EQ(measure_outage(1500ms), 0ms);
    }
  }
  expect_takeover_with_witnesses();
}

TEST_F(SharedWitnessTest, GroupWithoutAnActiveKeepsIt) {
  poll_from_second_group(TimePoint::max());
  for (const int index : {0, 1, 2}) kill_node(index);
  advance_time(1500ms);
  start_node(1);
  EXPECT_LT(wait_until_takeover(), 1s);
  start_node(0);
  start_node(2);
  EXPECT_LT(wait_until_settled(), 1s);
}

TEST_F(SharedWitnessTest, ServesARelayThatRestartsAloneIfThereIsNoSecondGroup) {
  for (const int index : {0, 1, 2}) kill_node(index);
  advance_time(1500ms);
  start_node(1);
  EXPECT_LT(wait_until_takeover(), 1s);
}

TEST_F(SharedWitnessTest, RejoinsAfterASecondGroupHasAbandonedIt) {
  poll_from_second_group(get_time() + 1500ms);
  for (const bool is_cut : {true, false}) {
    for (const int index : {0, 1, 2}) set_cut(index, 3, is_cut);
    EXPECT_EQ(measure_outage(3s), 0ms);
  }
  expect_takeover_with_witnesses();
}

}  // namespace
}  // namespace pomona::failover
