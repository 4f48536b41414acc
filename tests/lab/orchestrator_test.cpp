#include <gmock/gmock.h>

#include "lab/orchestrator/group_view.hpp"
#include "lab/orchestrator/network_rules.hpp"
#include "lab/orchestrator/summary.hpp"
#include "tests/lab/test_plan.hpp"

namespace pomona::lab {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr TimePoint kNow{1h};

TEST(GroupView, HigherEpochOverridesAZombieActive) {
  const std::vector<RelayStatus> statuses = {
      {.name = "a", .is_active = true, .epoch = 1, .active = "a", .standbys = {"b", "c"}, .receive_time = kNow},
      {.name = "b", .epoch = 1, .active = "a", .standbys = {"b", "c"}, .receive_time = kNow},
      {.name = "c", .is_active = true, .epoch = 2, .active = "c", .standbys = {"b"}, .receive_time = kNow - 40ms}};
  EXPECT_THAT(resolve_view(statuses, kNow), FieldsAre(2, 2, 1, 0));
}

TEST(GroupView, StandbyIsTheJoiningRelayIfNoneIsListed) {
  const std::vector<RelayStatus> statuses = {
      {.name = "a", .is_active = true, .epoch = 1, .active = "a", .joining = {"c"}, .receive_time = kNow},
      {.name = "b"},
      {.name = "c"}};
  EXPECT_THAT(resolve_view(statuses, kNow), FieldsAre(0, 0, 2, 1));
}

class FaultTest : public testing::Test {
 protected:
  const ClusterPlan plan = make_test_plan("[cluster]\ngroups = 2");
  const RelayPlan& relay = plan.groups[1].relays[0];
  const SegmentPlan& segment = plan.groups[1].segment;
};

TEST_F(FaultTest, IsolationCutsBothDirectionsOfMediaAndControl) {
  const NetworkRules rules = make_network_rules(plan, {{{.action = FaultAction::isolate}, {&relay}}});
  EXPECT_THAT(rules.link_rules[0], ElementsAre());
  EXPECT_THAT(rules.link_rules[1],
              ElementsAre(FieldsAre(relay.mac_address, std::nullopt, false, FieldsAre(1, 0, 0, 0), _),
                          FieldsAre(std::nullopt, relay.mac_address, false, _, _)));
  EXPECT_THAT(rules.proxy_rules, ElementsAre(FieldsAre("relay-3", "", _, _), FieldsAre("", "relay-3", _, _)));
}

TEST_F(FaultTest, FaultOnOneNetworkLeavesTheOther) {
  for (const FaultNetwork network : {FaultNetwork::control, FaultNetwork::media}) {
    const NetworkRules rules =
        make_network_rules(plan, {{{.action = FaultAction::isolate, .network = network}, {&relay}}});
    EXPECT_EQ(rules.link_rules[1].empty(), network == FaultNetwork::control);
    EXPECT_EQ(rules.proxy_rules.empty(), network == FaultNetwork::media);
  }
}

TEST_F(FaultTest, ControlNetworkOutageCutsEveryNodesControlLinks) {
  const NetworkRules rules =
      make_network_rules(plan, {{{.action = FaultAction::isolate, .target = {TargetType::control_network}}, {&relay}}});
  EXPECT_THAT(rules.link_rules, testing::Each(ElementsAre()));
  EXPECT_EQ(rules.proxy_rules.size(), plan.list_nodes().size());
}

TEST_F(FaultTest, OneWayCutToTheSegmentLeavesReceptionAndControl) {
  const NetworkRules rules = make_network_rules(
      plan, {{{.action = FaultAction::cut_link, .direction = LinkDirection::to_peer}, {&relay}, {&segment}}});
  EXPECT_THAT(rules.link_rules[1], ElementsAre(FieldsAre(relay.mac_address, std::nullopt, _, _, _)));
  EXPECT_THAT(rules.proxy_rules, ElementsAre(FieldsAre("relay-3", "segment-1", _, _)));
}

TEST_F(FaultTest, SegmentImpairmentAppliesOncePerFrameUntilItEnds) {
  AppliedFault applied{{.action = FaultAction::impair, .impairment = {.loss = 0.1}}, {&segment}};
  EXPECT_EQ(make_network_rules(plan, {applied}).link_rules[1].size(), 1U);
  applied.end_time = kNow;
  EXPECT_THAT(make_network_rules(plan, {applied}).link_rules[1], ElementsAre());
}

TEST_F(FaultTest, FailoverIsPlannedOnlyForTheTargetDuringItsFault) {
  const std::vector<AppliedFault> faults = {{{.action = FaultAction::pause}, {&relay}, {}, kNow, kNow + 1s}};
  EXPECT_EQ(count_unplanned({{kNow + 80ms, 1, relay.name}}, faults), 0U);
  EXPECT_EQ(
      count_unplanned({{kNow - 1s, 1, relay.name}, {kNow + 5s, 1, relay.name}, {kNow + 80ms, 1, "relay-4"}}, faults),
      3U);
}

TEST_F(FaultTest, ControlNetworkOutageExplainsNoTakeover) {
  const AppliedFault outage{{.action = FaultAction::isolate, .target = {TargetType::control_network}}, {&relay}};
  EXPECT_EQ(count_unplanned({{kNow, 1, relay.name}}, {outage}), 1U);
}

TEST_F(FaultTest, SwitchoverToAStandbyExplainsOnlyTheTakeoverOfItsGroup) {
  const std::vector<AppliedFault> faults = {
      {{.action = FaultAction::switchover, .group = 1}, {&relay}, {}, kNow, kNow}};
  EXPECT_EQ(count_unplanned({{kNow + 80ms, 1, "relay-4"}}, faults), 0U);
  EXPECT_EQ(count_unplanned({{kNow + 80ms, 0, "relay-0"}, {kNow + 80ms, 1, "engine-0"}}, faults), 2U);
}

TEST(Summary, NamesTheViolatedPromise) {
  const std::string text = format_summary({.violations = {.misdelivered_packets = 2}}, {});
  EXPECT_THAT(text, testing::ContainsRegex("P1[^\n]*held\nP2[^\n]*VIOLATED: misdelivered_packets = 2\n"));
  EXPECT_THAT(text, testing::EndsWith("FAILED\n"));
}

}  // namespace
}  // namespace pomona::lab
