// Hosts that return with a majority of their own, after an operator has recovered the group and removed them.
#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

using testing::HasSubstr;

// Relay 0 and both witnesses were cut off and stopped. Relays 1 and 2 are the group.
class RemovedHostTest : public GroupTest {
 protected:
  static constexpr std::array kRemovedNodes{3, 4, 0};

  void SetUp() override {
    GroupTest::SetUp();
    allows_unknown_senders = allows_loss = true;
    set_sites_partitioned(true);
    advance_time(2s);
    for (const int index : kRemovedNodes) kill_node(index);
    ASSERT_TRUE(get_coordinator(1).recover_group(get_local_time(1)));
    ASSERT_LT(wait_until_settled(), 100ms);
    for (const int index : kRemovedNodes) {
      for (const int relay_index : {1, 2}) set_voter_configured(relay_index, index, false);
    }
    advance_time(100ms);
    recovered_view = chosen_view;
  }

  void set_sites_partitioned(bool is_cut) {
    for (const int index : kRemovedNodes) {
      for (const int relay_index : {1, 2}) set_partitioned(relay_index, index, is_cut);
    }
  }

  void start_removed_nodes() {
    for (const int index : kRemovedNodes) reboot_node(index);
  }

  bool becomes_active(int index) {
    return wait_until([&] { return has_lease(index); }) != Duration::max();
  }

  View recovered_view;
};

TEST_F(RemovedHostTest, LearnsItsRemovalAndKeepsItAcrossARestart) {
  set_sites_partitioned(false);
  start_removed_nodes();
  EXPECT_FALSE(becomes_active(0));
  EXPECT_THAT(trace, HasSubstr("relay 0: event=removed_from_group"));
  EXPECT_THAT(get_coordinator(0).recover_group(get_local_time(0)).error(), HasSubstr("omit this relay"));
  EXPECT_EQ(get_coordinator(0).get_view(), recovered_view);

  set_sites_partitioned(true);
  start_removed_nodes();
  EXPECT_FALSE(becomes_active(0));
  EXPECT_EQ(chosen_view, recovered_view);
}

TEST_F(RemovedHostTest, DoesNotOutbidAnEpochThatOnlyTheMediaNetworkShows) {
  start_removed_nodes();
  get_coordinator(0).handle_epoch_hint(recovered_view.epoch, get_local_time(0));
  EXPECT_FALSE(becomes_active(0));
  EXPECT_TRUE(get_coordinator(0).get_status().is_waiting_for_voters);
  EXPECT_THAT(trace, HasSubstr("is_epoch_outdated=true"));
}

TEST_F(RemovedHostTest, JoinsOnceItIsConfiguredAgain) {
  set_sites_partitioned(false);
  start_removed_nodes();
  advance_time(500ms);
  for (const int index : kRemovedNodes) {
    for (const int relay_index : {1, 2}) set_voter_configured(relay_index, index, true);
  }
  EXPECT_EQ(measure_outage(), 0ms);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(count_voters(), 5U);
}

TEST_F(GroupTest, OperatorContinuesAboveAnUnknownEpochWithoutASilentRelay) {
  kill_node(2);
  advance_time(100ms);
  for (const int index : {0, 1}) get_coordinator(index).handle_epoch_hint(Epoch{7000}, get_local_time(index));
  advance_time(2s);
  ASSERT_TRUE(get_coordinator(0).recover_group(get_local_time(0)));
  EXPECT_LT(wait_until_settled(), 100ms);
  EXPECT_GT(chosen_view.epoch, Epoch{7000});
  EXPECT_EQ(lost_value_count, 0U);
}

}  // namespace
}  // namespace pomona::failover
