// A relay that wins the election, and cannot commit or cannot get the log.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

class YieldTest : public GroupTest {
 protected:
  // Its heartbeats still pass.
  void block_log_links(int index) {
    for (int peer = 0; peer < get_node_count(); ++peer) {
      links[index][peer].is_stream_closed = links[peer][index].is_stream_closed = true;
    }
  }
};

TEST_F(YieldTest, RelayWithoutLogLinksThatStartsFirstYields) {
  for (const int index : {0, 1, 2}) kill_node(index);
  block_log_links(0);
  start_node(0);
  ASSERT_LT(wait_until([&] { return has_lease(0); }), 100ms);
  for (const int index : {1, 2}) start_node(index);
  EXPECT_LT(wait_until_takeover(), 400ms);
  EXPECT_THAT(trace, HasSubstr("relay 0: event=handover cause=voters_unreachable"));
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_F(YieldTest, RelayWithoutLogLinksIsTheLastCandidate) {
  for (const int witness : {3, 4}) links[1][witness].is_stream_closed = true;
  advance_time(100ms);
  kill_node(0);
  EXPECT_LT(wait_until_takeover(), 20ms);
  EXPECT_EQ(get_active_index(), 2);
}

TEST_F(YieldTest, ActiveThatLosesItsLogLinksYields) {
  block_log_links(0);
  EXPECT_LT(measure_outage(500ms), 30ms);
  const std::size_t acknowledged_count = acknowledged.size();
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_GT(acknowledged.size(), acknowledged_count + 1900);
}

TEST_F(YieldTest, ActiveStaysIfNoRelayHasLogLinks) {
  for (const int index : {0, 1, 2}) block_log_links(index);
  EXPECT_EQ(measure_outage(3s), 0ms);
}

// Its own vote renews the lease, but no eviction can be chosen.
TEST_F(YieldTest, ActiveWhoseMajorityHasAHungDiskYieldsToARelayThatItDoesNotReach) {
  set_partitioned(0, 1);
  advance_time(100ms);
  disks[0].sync_delay = 1h;
  journals[0].sync_error = "a sync hangs";
  kill_node(2);
  EXPECT_LT(measure_outage(500ms), 100ms);
  EXPECT_TRUE(is_serving(1));
}

TEST_F(YieldTest, ActiveKeepsForwardingIfTheOtherRelaysWouldDeliverLess) {
  for (const int index : {1, 2}) get_coordinator(index).set_media_measurement({.is_gateway_silent = true});
  block_log_links(0);
  EXPECT_EQ(measure_outage(), 0ms);
}

using TwoRelaysAndAWitnessTest = SizedGroupTest<2, 1>;

TEST_F(TwoRelaysAndAWitnessTest, RelayThatWaitsForTheLogYieldsToOneThatOnlyTheWitnessReaches) {
  set_partitioned(0, 1);
  advance_time(500ms);
  ASSERT_FALSE(has_listed_journal(1));
  set_partitioned(0, 2);
  reboot_node(2);
  ASSERT_LT(wait_until([&] { return has_lease(1); }), 1s);
  set_partitioned(0, 2, false);
  EXPECT_LT(wait_until([&] { return is_serving(0); }), 400ms);
  EXPECT_EQ(measure_outage(), 0ms);
}

TEST_F(TwoRelaysAndAWitnessTest, RelayWithoutALogSourceIsTheLastCandidate) {
  set_partitioned(0, 1);
  advance_time(500ms);
  for (int round = 0; round < 20; ++round) {
    kill_node(2);
    advance_time(1500ms + draw_duration(15ms));
    reboot_node(2);
    EXPECT_LT(measure_outage(500ms), 150ms) << "round " << round;
  }
}

}  // namespace
}  // namespace pomona::failover
