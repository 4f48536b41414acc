// The status says that a failure is survived only if it is.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsSupersetOf;

class StatusTest : public GroupTest {
 protected:
  void hang_disk(int index) {
    disks.at(index).sync_delay = 1h;
    journals.at(index).sync_error = "a sync hangs";
  }

  // Checks the status of each relay, and then that it was right.
  void expect_no_successor() {
    advance_time(500ms);
    for (int index = 0; index < size.relay_count; ++index) {
      const QuorumStatus status = get_coordinator(index).get_status().quorum;
      EXPECT_FALSE(status.survives_active) << "relay " << index;
      EXPECT_FALSE(status.survives_any_host) << "relay " << index;
      EXPECT_THAT(status.relays_without_quorum, IsSupersetOf({RelayId{1}, RelayId{2}})) << "relay " << index;
    }
    kill_node(0);
    EXPECT_EQ(wait_until_takeover(), Duration::max());
  }
};

TEST_F(StatusTest, CountsNoVoterWhoseDiskHangs) {
  for (const int index : {3, 4}) hang_disk(index);
  advance_time(100ms);
  const QuorumStatus status = get_coordinator(0).get_status().quorum;
  EXPECT_EQ(status.voters.at(3).stage, VoterStage::disk_failed);
  EXPECT_EQ(status.tolerated_voter_failure_count, 0U);
  expect_no_successor();
}

TEST_F(StatusTest, CountsNoVoterToWhichTheSuccessorHasNoLogLink) {
  for (const int index : {1, 2}) links[index][3].is_stream_closed = links[index][4].is_stream_closed = true;
  advance_time(100ms);
  ASSERT_TRUE(get_coordinator(0).start_switchover(RelayId{1}, get_local_time(0)));
  ASSERT_LT(wait_until([&] { return is_serving(1); }), 100ms) << "the previous active completes the majority";
  advance_time(500ms);
  ASSERT_TRUE(get_coordinator(1).start_switchover(RelayId{0}, get_local_time(1)));
  expect_no_successor();
}

TEST_F(StatusTest, CountsNoVoterThatOnlyTheActiveReaches) {
  for (const int index : {1, 2}) {
    for (const int witness : {3, 4}) set_partitioned(index, witness);
  }
  expect_no_successor();
}

TEST_F(StatusTest, CountsNoVoterThatTheSuccessorsFileLacks) {
  for (const int index : {1, 2}) {
    kill_node(index);
    Vote vote = disks.at(index).load_vote();
    vote.addresses.clear();
    disks.at(index).replace_vote(vote);
    for (const int witness : {3, 4}) set_voter_configured(index, witness, false);
    start_node(index);
  }
  expect_no_successor();
}

TEST_F(StatusTest, NamesTheOneStandbyThatLacksAQuorum) {
  for (const int witness : {3, 4}) set_partitioned(2, witness);
  advance_time(100ms);
  const QuorumStatus status = get_coordinator(0).get_status().quorum;
  EXPECT_TRUE(status.survives_active);
  EXPECT_THAT(status.relays_without_quorum, testing::AllOf(Contains(RelayId{2}), testing::Not(Contains(RelayId{1}))));
}

TEST_F(StatusTest, NoStandbyCountsWithoutTheWitnesses) {
  for (const int index : {3, 4}) kill_node(index);
  expect_no_successor();
}

// No voter has noticed the fault yet.
TEST_F(StatusTest, SwitchoverIsCancelledIfTheDisksOfAMajorityHang) {
  for (const int index : {0, 3, 4}) disks.at(index).sync_delay = 1h;
  ASSERT_TRUE(get_coordinator(0).start_switchover(std::nullopt, get_local_time(0)));
  EXPECT_FALSE(is_service_interrupted());
  EXPECT_THAT(trace, HasSubstr("cause=votes_not_synced"));
}

TEST_F(StatusTest, SwitchoverToAStandbyWithoutAQuorumIsRefused) {
  links[1][2].is_stream_closed = links[1][3].is_stream_closed = links[1][4].is_stream_closed = true;
  advance_time(100ms);
  EXPECT_THAT(get_coordinator(0).start_switchover(RelayId{1}, get_local_time(0)).error(),
              HasSubstr("has no links to a majority"));
}

}  // namespace
}  // namespace pomona::failover
