#include "tests/failover/group_fixture.hpp"

namespace pomona::failover {
namespace {

void lower_feature_level(Config& config) { config.feature_level = FeatureLevel::release_0_2; }

TEST(FeatureLevel, RisesOnceEveryVoterReportsIt) {
  SimulatedGroup group(1);
  group.edit_config = lower_feature_level;
  group.start_node(2);
  const auto is_settled = [&] { return group.is_settled(); };
  ASSERT_LT(group.wait_until(is_settled), 2s);
  group.advance_time(1s);
  EXPECT_EQ(group.chosen_view.feature_level, FeatureLevel::release_0_2);

  // The silence of the old relay does not raise the level.
  group.kill_node(2);
  group.advance_time(200ms);
  EXPECT_EQ(group.chosen_view.feature_level, FeatureLevel::release_0_2);

  group.edit_config = nullptr;
  group.start_node(2);
  ASSERT_LT(group.wait_until(is_settled), 2s);
  group.advance_time(100ms);
  for (const int index : {0, 1, 2}) EXPECT_EQ(group.get_relay(index).assignment.feature_level, kFeatureLevel);
  EXPECT_EQ(group.violation, "");
}

TEST(FeatureLevel, RisesOnlyAfterTheRemovedVotersOfALowerLevelHaveLeft) {
  SimulatedGroup group(1, {3, 0});
  group.edit_config = [](Config& config) { config.feature_level = FeatureLevel::release_0_3; };
  for (const int index : {1, 2}) group.start_node(index);
  group.advance_time(1s);
  ASSERT_TRUE(group.is_serving(0));
  ASSERT_EQ(group.chosen_view.feature_level, FeatureLevel::release_0_3);
  for (const int index : {1, 2}) group.set_voter_configured(0, index, false);
  EXPECT_EQ(group.wait_until([&] { return !group.is_serving(0); }), Duration::max());
  EXPECT_EQ(group.chosen_view.voters.list_members().size(), 1U);
  EXPECT_EQ(group.chosen_view.feature_level, kFeatureLevel);
  EXPECT_EQ(group.violation, "");
}

using FeatureLevelTest = GroupTest;

TEST_F(FeatureLevelTest, RelayBelowTheLevelIsRefusedAndDoesNotLowerIt) {
  ASSERT_EQ(chosen_view.feature_level, kFeatureLevel);
  edit_config = lower_feature_level;
  allows_witness_refusals = true;
  start_node(2);
  advance_time(500ms);
  EXPECT_FALSE(chosen_view.has_standby(get_relay(2).member));
  const Result<> result =
      get_coordinator(0).handle_datagram(to_bytes(links[2][0].last_datagram), {}, get_local_time(0));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), testing::HasSubstr("relay-2 has feature level 0"));

  kill_node(0);
  EXPECT_LT(wait_until([&] { return is_serving(1); }), 500ms);
  EXPECT_EQ(chosen_view.feature_level, kFeatureLevel);
}

}  // namespace
}  // namespace pomona::failover
