// Orders of messages that the protocol has to survive. ScriptedFleet also checks that no two groups send to one
// endpoint.
#include <gmock/gmock.h>

#include "rules/snapshot.hpp"
#include "tests/fleet/scripted_fleet.hpp"

namespace pomona::fleet {
namespace {

using testing::HasSubstr;

// Its home is group 0.
constexpr Endpoint kEndpoint{get_sbc_address(0), 1000};

class NodeTest : public testing::Test {
 protected:
  NodeTest() { fleet.advance_time(300ms); }

  // Returns how long the call has waited for its result.
  GroupTime start_call(std::size_t group, const ScriptedCall& call) {
    const GroupTime start_time = fleet.now;
    groups[group].start_call(call);
    while (!groups[group].results.contains(call.id) && fleet.now < start_time + 2s) fleet.advance_time(1ms);
    return fleet.now - start_time;
  }

  // From now on, keeps the datagrams with such a message in `held_datagrams`. With `delivers`, a copy arrives at once.
  void hold_datagrams(Message::Type type, bool delivers = false) {
    fleet.route_datagram = [=, this](const ScriptedDatagram& datagram) {
      const bool matches = datagram.has_message(type);
      if (matches) held_datagrams.push_back(datagram);
      return matches && !delivers ? std::vector<GroupTime>{} : std::vector{GroupTime{}};
    };
  }

  void deliver_held_datagrams() {
    ASSERT_FALSE(held_datagrams.empty());
    hold_datagrams(Message::TYPE_UNKNOWN);
    for (const ScriptedDatagram& datagram : std::exchange(held_datagrams, {})) fleet.deliver_datagram(datagram);
    fleet.advance_time(300ms);
  }

  // Makes group 1 the home of kEndpoint, in the configuration of `group`.
  void move_prefix(std::size_t group) { groups[group].reload_configuration(make_configuration(4, {1, 1, 2, 3})); }

  std::size_t get_claim_count(std::size_t group) { return groups[group].table->get_claims().get_claim_count(); }

  ScriptedFleet fleet{4};
  std::deque<ScriptedGroup>& groups = fleet.groups;
  std::vector<ScriptedDatagram> held_datagrams;
};

// As in the revert of an update. Another group's call can use the endpoint and end before the grant.
TEST_F(NodeTest, LegThatReturnsToAnEndpointWithoutItsClaimWaitsForItsSource) {
  start_call(1, {"a", {kEndpoint.address, 2000}});
  const rules::Rule& rule = *groups[1].table->find_rule("a");
  proto::Call call = rules::parse_call(rule.call);
  for (const std::uint16_t port : {2000, 1000}) {
    call.mutable_legs(0)->mutable_remote()->set_port(port);
    proto::PutRule state;
    rules::encode_rule(rule, state);
    mark_pending_legs(*groups[1].table, call, state);
    EXPECT_EQ(state.legs(0).is_unconfirmed(), port == 1000);
  }
}

TEST_F(NodeTest, ClaimTakesOneRoundTripAndItsReleaseLeavesNothing) {
  EXPECT_EQ(start_call(0, {"home", {kEndpoint.address, 2000}}), 0ms);
  EXPECT_LE(start_call(1, {"a", kEndpoint}), 3ms);
  EXPECT_EQ(get_claim_count(0), 4U);
  EXPECT_EQ(get_claim_count(1), 2U);
  groups[0].end_call("home");
  groups[1].end_call("a");
  fleet.advance_time(kDrainInterval + 3ms);
  EXPECT_EQ(get_claim_count(0) + get_claim_count(1), 0U);
  EXPECT_LE(start_call(2, {"b", kEndpoint}), 3ms);
}

TEST_F(NodeTest, EachGroupTakesTheEndpointFromEachOther) {
  int call_number = 0;
  std::size_t holder = 0;
  start_call(holder, {"0", kEndpoint});
  for (const std::size_t group : {1, 2, 0, 2, 1, 0}) {
    const std::string previous_id = std::to_string(call_number);
    const std::string id = std::to_string(++call_number);
    EXPECT_THAT(start_call(group, {id, kEndpoint}), testing::AllOf(testing::Ge(kDrainInterval), testing::Lt(120ms)));
    EXPECT_TRUE(groups[group].is_sending(id));
    EXPECT_FALSE(groups[std::exchange(holder, group)].is_sending(previous_id));
  }
}

TEST_F(NodeTest, LostReleaseCostsNoDrain) {
  start_call(1, {"a", kEndpoint});
  hold_datagrams(Message::RELEASE);
  groups[1].end_call("a");
  fleet.advance_time(200ms);
  EXPECT_LE(start_call(2, {"b", kEndpoint}), 8ms);
  start_call(1, {"c", kEndpoint});
  deliver_held_datagrams();
  start_call(3, {"d", kEndpoint});
  EXPECT_FALSE(groups[1].is_sending("c"));
}

TEST_F(NodeTest, LateRevocationSparesALaterCallOfTheSameGroup) {
  start_call(1, {"a", kEndpoint});
  hold_datagrams(Message::REVOKE, /*delivers=*/true);
  start_call(2, {"b", kEndpoint});
  start_call(1, {"c", kEndpoint});
  deliver_held_datagrams();
  EXPECT_TRUE(groups[1].is_sending("c"));
}

TEST_F(NodeTest, UnusedClaimStillCoversTheLegOfAnEarlierOne) {
  start_call(1, {"a", kEndpoint});
  hold_datagrams(Message::GRANTED);
  start_call(1, {"b", kEndpoint});
  EXPECT_THAT(groups[1].results["b"], HasSubstr("its home group 0 does not answer"));
  deliver_held_datagrams();
  start_call(2, {"c", kEndpoint});
  EXPECT_TRUE(groups[2].is_sending("c"));
  EXPECT_FALSE(groups[1].is_sending("a"));
}

TEST_F(NodeTest, RevocationEndsAClaimWhoseGrantIsOnItsWay) {
  fleet.route_datagram = [](const ScriptedDatagram& datagram) {
    return std::vector<GroupTime>{datagram.sender == 0 && datagram.receiver == 1 ? 200ms : 0ms};
  };
  groups[1].start_call({"a", kEndpoint, proto::CLAIM_MODE_TAKE, 1});
  fleet.advance_time(5ms);
  start_call(2, {"b", kEndpoint, proto::CLAIM_MODE_TAKE, 2});
  fleet.advance_time(300ms);
  EXPECT_THAT(groups[1].results["a"], HasSubstr("belongs to a newer call"));
  EXPECT_TRUE(groups[2].is_sending("b"));
}

TEST_F(NodeTest, TeardownDoesNotReleaseAClaimWhoseGrantIsOnItsWay) {
  start_call(1, {"a", kEndpoint});
  hold_datagrams(Message::GRANTED);
  groups[1].start_call({"b", kEndpoint});
  fleet.advance_time(5ms);
  fleet.route_datagram = [](const ScriptedDatagram& datagram) {
    return std::vector<GroupTime>(datagram.sender == 1 && datagram.has_message(Message::CLAIM) ? 0 : 1);
  };
  groups[1].end_call("a");
  fleet.advance_time(kDrainInterval + 30ms);
  EXPECT_EQ(get_claim_count(0), 2U);
  deliver_held_datagrams();
  EXPECT_TRUE(groups[1].is_sending("b"));
}

TEST_F(NodeTest, LowerRequestOrderTakesNeitherRtpNorRtcp) {
  start_call(1, {"new", kEndpoint, proto::CLAIM_MODE_TAKE, 2});
  start_call(2, {"old", kEndpoint, proto::CLAIM_MODE_TAKE, 1});
  EXPECT_EQ(groups[2].results["old"], "legs[0].remote: 10.0.0.0:1000 belongs to a newer call of another group");
  fleet.advance_time(200ms);
  EXPECT_TRUE(groups[1].table->find_rule("new")->legs[0].holds_rtcp_endpoint());
}

TEST_F(NodeTest, RtpTakesPrecedenceOverADefaultRtcpEndpoint) {
  start_call(1, {"middle", kEndpoint});
  start_call(2, {"below", {kEndpoint.address, 999}});
  start_call(3, {"above", {kEndpoint.address, 1001}});
  EXPECT_TRUE(groups[1].is_sending("middle") && groups[2].is_sending("below") && groups[3].is_sending("above"));
  EXPECT_TRUE(groups[1].table->find_rule("middle")->legs[0].is_rtcp_detached);
  EXPECT_TRUE(groups[2].table->find_rule("below")->legs[0].is_rtcp_detached);
}

TEST_F(NodeTest, ChallengeLeavesTheHolderUnconfirmed) {
  start_call(1, {"a", kEndpoint});
  start_call(2, {"copy", kEndpoint, proto::CLAIM_MODE_CHALLENGE});
  EXPECT_TRUE(groups[2].table->find_rule("copy")->legs[0].is_detached);
  EXPECT_TRUE(groups[1].table->find_rule("a")->legs[0].is_unconfirmed);
  EXPECT_GE(start_call(3, {"retry", kEndpoint, proto::CLAIM_MODE_CHALLENGE}), kDrainInterval);
}

TEST_F(NodeTest, LegThatIsPutWithoutItsClaimIsMuteUntilItHasIt) {
  start_call(2, {"holder", kEndpoint});
  groups[1].start_call({.id = "free", .remote = {kEndpoint.address, 2000}, .waits_for_claims = false});
  groups[1].start_call({.id = "held", .remote = kEndpoint, .waits_for_claims = false});
  EXPECT_FALSE(groups[1].is_sending("free"));
  fleet.advance_time(10ms);
  EXPECT_TRUE(groups[1].is_sending("free") && groups[2].is_sending("holder"));
  EXPECT_TRUE(groups[1].table->find_rule("held")->legs[0].is_detached);
}

TEST_F(NodeTest, NoReplyLeavesBeforeItsCommit) {
  groups[0].commits = false;
  groups[1].start_call({"a", kEndpoint});
  fleet.advance_time(200ms);
  EXPECT_FALSE(groups[1].results.contains("a"));
  groups[0].commits = true;
  groups[0].take_over();
  fleet.advance_time(130ms);
  EXPECT_TRUE(groups[1].is_sending("a"));
}

TEST_F(NodeTest, NewActiveOfTheHolderWaitsForItsPredecessorsPackets) {
  start_call(1, {"a", kEndpoint});
  groups[1].end_call("a");
  fleet.advance_time(1ms);
  groups[1].take_over();
  EXPECT_GE(start_call(2, {"b", kEndpoint}), kDrainInterval);
}

TEST_F(NodeTest, MovedPrefixOpensOnceAllGroupsHaveRepeatedTheirClaims) {
  start_call(0, {"old home", {kEndpoint.address, 2000}});
  start_call(2, {"a", kEndpoint});
  for (const std::size_t group : {0, 1, 2}) move_prefix(group);
  start_call(1, {"early", {kEndpoint.address, 3000}});
  EXPECT_THAT(groups[1].results["early"], HasSubstr("its home group 1 waits for all groups"));
  EXPECT_LE(start_call(2, {"unmoved", {get_sbc_address(1), 1000}}), 3ms);
  move_prefix(3);
  fleet.advance_time(150ms);
  EXPECT_TRUE(groups[0].is_sending("old home") && groups[2].is_sending("a"));
  EXPECT_EQ(get_claim_count(0), 2U);
  start_call(3, {"b", kEndpoint});
  start_call(1, {"c", {kEndpoint.address, 2000}});
  EXPECT_TRUE(groups[3].is_sending("b") && groups[1].is_sending("c"));
}

TEST_F(NodeTest, GroupThatReturnsToItsOldConfigurationGetsNoUnrecordedClaim) {
  for (const std::size_t group : {1, 2, 3}) move_prefix(group);
  fleet.advance_time(300ms);
  groups[2].reload_configuration(make_configuration(4, {0, 1, 2, 3}));
  start_call(2, {"a", kEndpoint});
  ASSERT_TRUE(groups[2].is_sending("a"));
  move_prefix(0);
  start_call(3, {"b", kEndpoint});
  EXPECT_THAT(groups[3].results["b"], HasSubstr("waits for all groups"));
}

TEST_F(NodeTest, GrantThatTheHomeHasLostDoesNotCount) {
  const std::size_t command_count = groups[0].get_committed_count();
  hold_datagrams(Message::GRANTED);
  groups[1].start_call({"a", kEndpoint});
  fleet.advance_time(5ms);
  groups[0].start_from_disk(command_count);
  fleet.route_datagram = [](const ScriptedDatagram& datagram) {
    return std::vector<GroupTime>(datagram.sender == 1 && datagram.has_message(Message::CLAIM) ? 0 : 1);
  };
  start_call(2, {"b", kEndpoint, proto::CLAIM_MODE_TAKE, 2});
  ASSERT_TRUE(groups[2].is_sending("b"));
  deliver_held_datagrams();
  EXPECT_FALSE(groups[1].is_sending("a") && groups[2].is_sending("b"));
}

TEST_F(NodeTest, StartFromDiskResumesOnlyTheLegsWhoseEndpointsAreFree) {
  for (const std::size_t sbc : {0, 1}) {
    start_call(0, {fmt::format("live {}", sbc), {get_sbc_address(sbc), 2000}});
    start_call(0, {fmt::format("ended {}", sbc), {get_sbc_address(sbc), 1000}});
  }
  fleet.advance_time(1ms);
  const std::size_t command_count = groups[0].get_committed_count();
  for (const std::size_t sbc : {0, 1}) start_call(2, {fmt::format("new {}", sbc), {get_sbc_address(sbc), 1000}});
  groups[0].start_from_disk(command_count);
  fleet.advance_time(500ms);
  for (const std::size_t sbc : {0, 1}) {
    EXPECT_TRUE(groups[0].is_sending(fmt::format("live {}", sbc)));
    EXPECT_TRUE(groups[0].table->find_rule(fmt::format("ended {}", sbc))->legs[0].is_detached);
    EXPECT_TRUE(groups[2].is_sending(fmt::format("new {}", sbc)));
  }
}

TEST_F(NodeTest, SilentGroupBlocksOnlyItsClaimsUntilItIsDeclaredGone) {
  const Endpoint homed_endpoint{get_sbc_address(3), 1000};
  start_call(3, {"held", kEndpoint});
  start_call(1, {"running", homed_endpoint});
  EXPECT_THAT(groups[1].node->get_membership().declare_gone(GroupId{3}).error(), HasSubstr("has answered"));
  groups[3].is_running = false;
  fleet.advance_time(kClaimTimeout + 100ms);
  EXPECT_LE(start_call(2, {"a", kEndpoint}), 3ms);
  EXPECT_THAT(groups[2].results["a"], HasSubstr("group 3 holds it"));
  EXPECT_EQ(start_call(2, {"b", {homed_endpoint.address, 2000}}), 0ms);
  EXPECT_THAT(groups[2].results["b"], HasSubstr("its home group 3 does not answer"));
  start_call(2, {"free", {kEndpoint.address, 2000}});
  EXPECT_TRUE(groups[2].is_sending("free") && groups[1].is_sending("running"));

  ASSERT_TRUE(groups[1].node->get_membership().declare_gone(GroupId{3}));
  start_call(2, {"c", kEndpoint});
  start_call(2, {"d", homed_endpoint});
  EXPECT_TRUE(groups[2].is_sending("c") && groups[2].is_sending("d"));
  EXPECT_FALSE(groups[1].is_sending("running"));
}

TEST_F(NodeTest, GroupThatWasDeclaredGoneRejoinsWithTheCallsThatKeptTheirEndpoints) {
  start_call(3, {"kept", {get_sbc_address(3), 1000}});
  start_call(3, {"lost", kEndpoint});
  groups[3].is_running = false;
  fleet.advance_time(kClaimTimeout + 100ms);
  ASSERT_TRUE(groups[1].node->get_membership().declare_gone(GroupId{3}));
  start_call(2, {"new", kEndpoint});
  // Its legs would send until this datagram arrives.
  fleet.route_datagram = [&](const ScriptedDatagram& datagram) {
    groups[3].is_running |= datagram.receiver == 3;
    if (datagram.receiver == 3) fleet.deliver_datagram(datagram);
    return std::vector<GroupTime>(datagram.receiver == 3 ? 0 : 1);
  };
  fleet.advance_time(1s);
  EXPECT_TRUE(groups[3].is_sending("kept") && groups[2].is_sending("new"));
  EXPECT_EQ(groups[0].table->get_claims().find_home(get_sbc_address(3))->group, GroupId{3});
  EXPECT_EQ(start_call(3, {"next", {get_sbc_address(3), 2000}}), 0ms);
}

TEST_F(NodeTest, GroupThatLeavesTheConfigurationCountsUntilItIsSilent) {
  start_call(3, {"a", kEndpoint});
  for (const std::size_t group : {0, 1, 2}) groups[group].reload_configuration(make_configuration(3, {0, 1, 2, 2}));
  fleet.advance_time(1s);
  start_call(1, {"b", kEndpoint});
  EXPECT_FALSE(groups[3].is_sending("a"));
  EXPECT_FALSE(groups[2].table->get_claims().get_fleet().is_synchronized());
  groups[3].is_running = false;
  fleet.advance_time(kClaimTimeout + 400ms);
  EXPECT_LE(start_call(1, {"c", {get_sbc_address(3), 1000}}), 3ms);
  EXPECT_TRUE(groups[1].is_sending("c"));
}

class RemovedGroupTest : public NodeTest {
 protected:
  static constexpr Endpoint kMovedEndpoint{get_sbc_address(3), 1000};

  // Removes and stops group 3, and gives group 1 a call on its former prefix.
  RemovedGroupTest() {
    groups[3].is_running = false;
    for (const std::size_t group : {0, 1, 2}) groups[group].reload_configuration(make_configuration(3, {0, 1, 2, 2}));
    fleet.advance_time(2s);
    start_call(1, {"old", kMovedEndpoint});
    EXPECT_TRUE(groups[1].is_sending("old"));
  }

  void add_group() {
    for (const std::size_t group : {0, 1, 2}) groups[group].reload_configuration(groups[3].configuration);
    fleet.advance_time(1s);
  }

  void restart_group() {
    groups[3].is_running = true;
    groups[3].take_over();
    fleet.advance_time(1s);
  }

  void expect_new_call_to_detach_the_old_one() {
    start_call(3, {"new", kMovedEndpoint});
    EXPECT_TRUE(groups[3].is_sending("new"));
    EXPECT_FALSE(groups[1].is_sending("old"));
  }
};

TEST_F(RemovedGroupTest, LearnsTheClaimsOfItsAbsenceIfItIsAddedBeforeItStarts) {
  add_group();
  restart_group();
  expect_new_call_to_detach_the_old_one();
}

TEST_F(RemovedGroupTest, GrantsNothingUntilItIsAddedAgain) {
  restart_group();
  start_call(3, {"early", kMovedEndpoint});
  EXPECT_THAT(groups[3].results["early"], HasSubstr("waits for all groups"));
  add_group();
  expect_new_call_to_detach_the_old_one();
}

TEST(NewGroupTest, GroupThatHasRunAloneGrantsNothingWhileTheOldHomeDoes) {
  for (const bool has_had_call : {false, true}) {
    ScriptedFleet fleet(2);
    auto& groups = fleet.groups;
    fleet.advance_time(300ms);
    groups[0].start_call({"old", kEndpoint});
    groups.emplace_back(2, Configuration{{{{kEndpoint.address, 32}, GroupId{2}}}, {}}, fleet.now);
    if (has_had_call) groups[2].start_call({"test", {kEndpoint.address, 2000}});
    for (const std::size_t group : {2, 1}) groups[group].reload_configuration(make_configuration(3, {2, 1}));
    groups[1].start_call({"early", kEndpoint});
    if (!has_had_call) groups[2].start_call({"own", kEndpoint});
    fleet.advance_time(1s);
    EXPECT_THAT(groups[1].results["early"], HasSubstr("waits for all groups"));
    groups[0].reload_configuration(groups[1].configuration);
    fleet.advance_time(300ms);
    groups[1].start_call({"new", kEndpoint});
    fleet.advance_time(300ms);
    EXPECT_TRUE(groups[1].is_sending("new"));
  }
}

TEST_F(NodeTest, PendingLegWithTheHigherRequestOrderGetsTheEndpointInEitherOrder) {
  for (std::uint16_t port = 1000; const auto& [first, second] : {std::pair(1, 2), std::pair(2, 1)}) {
    const Endpoint endpoint{kEndpoint.address, port += 2};
    for (const std::uint64_t group : {first, second}) {
      groups[group].start_call(
          {std::to_string(port), endpoint, proto::CLAIM_MODE_TAKE, group, /*waits_for_claims=*/false});
      fleet.advance_time(300ms);
    }
    EXPECT_TRUE(groups[2].is_sending(std::to_string(port)));
    EXPECT_FALSE(groups[1].is_sending(std::to_string(port)));
  }
}

TEST(NewGroupTest, GroupsThatHaveBothServedAPrefixCloseItWhileEachListsItAsItsOwn) {
  ScriptedFleet fleet(0);
  auto& groups = fleet.groups;
  for (const std::size_t group : {0, 1}) {
    groups.emplace_back(group, make_configuration(0, {group, group}), fleet.now);
    groups[group].start_call({"test", {get_sbc_address(group + 1), static_cast<std::uint16_t>(2000 + 2 * group)}});
  }
  groups[0].reload_configuration(make_configuration(2, {0, 1}));
  groups[1].reload_configuration(make_configuration(2, {1, 1}));
  fleet.advance_time(50ms);
  for (ScriptedGroup& group : groups) group.start_call({"early", kEndpoint});
  fleet.advance_time(1s);
  for (ScriptedGroup& group : groups) EXPECT_THAT(group.results["early"], HasSubstr("waits for all groups"));
  groups[1].reload_configuration(groups[0].configuration);
  fleet.advance_time(300ms);
  groups[1].start_call({"new", kEndpoint});
  fleet.advance_time(300ms);
  EXPECT_TRUE(groups[1].is_sending("new"));
}

TEST_F(NodeTest, SharingLegsIgnoreAHomeWithoutSharedClaims) {
  Configuration configuration = groups[0].configuration;
  configuration.has_shared_claims = false;
  groups[0].reload_configuration(configuration);
  for (const std::size_t group : {0, 1, 2})
    EXPECT_LE(start_call(group, {.id = "a", .remote = kEndpoint, .shares_endpoint = true}), 3ms);
  for (const std::size_t group : {0, 1, 2}) EXPECT_TRUE(groups[group].is_sending("a"));
}

TEST_F(NodeTest, SnapshotHasSharedClaims) {
  for (const std::size_t group : {1, 2}) start_call(group, {.id = "a", .remote = kEndpoint, .shares_endpoint = true});
  rules::Snapshot snapshot(*groups[0].table);
  std::vector<std::pair<std::uint32_t, Endpoint>> claims;
  while (const std::optional<std::string> chunk = snapshot.read_chunk()) {
    proto::CommandBatch batch;
    ASSERT_TRUE(batch.ParseFromString(*chunk));
    for (const proto::Command& command : batch.commands()) {
      if (command.set_claim().is_shared() && command.set_claim().endpoint() == rules::pack_endpoint(kEndpoint))
        claims.emplace_back(command.set_claim().group(), kEndpoint);
    }
  }
  EXPECT_THAT(claims, testing::UnorderedElementsAre(testing::Key(1), testing::Key(2)));
}

TEST_F(NodeTest, SnapshotHasTheClaimsOfItsStart) {
  start_call(1, {"a", kEndpoint});
  rules::Snapshot snapshot(*groups[0].table);
  groups[1].end_call("a");
  start_call(2, {"b", {kEndpoint.address, 2000}});
  fleet.advance_time(200ms);
  std::vector<Endpoint> endpoints;
  bool has_fleet = false;
  while (const std::optional<std::string> chunk = snapshot.read_chunk()) {
    proto::CommandBatch batch;
    ASSERT_TRUE(batch.ParseFromString(*chunk));
    for (const proto::Command& command : batch.commands()) {
      has_fleet |= command.set_fleet_state().is_synchronized();
      if (command.has_set_claim()) endpoints.push_back(rules::unpack_endpoint(command.set_claim().endpoint()));
    }
  }
  EXPECT_TRUE(has_fleet);
  EXPECT_THAT(endpoints, testing::UnorderedElementsAre(kEndpoint, Endpoint{kEndpoint.address, 1001}));
}

TEST(SingleGroupTest, SendsAndRecordsNoClaim) {
  ScriptedFleet fleet(1);
  fleet.route_datagram = [](const ScriptedDatagram&) -> std::vector<GroupTime> {
    throw std::logic_error("a datagram");
  };
  fleet.groups[0].start_call({"a", kEndpoint});
  EXPECT_TRUE(fleet.groups[0].is_sending("a"));
  fleet.advance_time(1ms);
  const std::size_t command_count = fleet.groups[0].get_committed_count();
  fleet.advance_time(1s);
  EXPECT_EQ(fleet.groups[0].get_committed_count(), command_count);
  EXPECT_EQ(fleet.groups[0].table->get_claims().get_claim_count(), 0U);
}

TEST(FleetStateTest, LongestPrefixNamesTheHome) {
  const auto parse_prefix = [](std::string_view text) { return parse_ipv4_prefix(text).value(); };
  const std::vector<GroupPrefix> prefixes{{parse_prefix("10.0.0.0/8"), GroupId{0}},
                                          {parse_prefix("10.1.0.0/16"), GroupId{1}},
                                          {parse_prefix("255.0.0.0/8"), GroupId{2}}};
  Members members;
  for (const std::uint16_t group : {0, 1, 2}) members[GroupId{group}].set_group(group);
  members[GroupId{2}].set_generation(1);
  rules::ClaimTable claims;
  claims.set_fleet(build_fleet_state(GroupId{0}, members, prefixes, {}));
  for (const auto& [address, expected_home] : std::map<std::string, int>{{"9.255.255.255", -1},
                                                                         {"10.0.255.255", 0},
                                                                         {"10.1.0.0", 1},
                                                                         {"10.2.0.0", 0},
                                                                         {"11.0.0.0", -1},
                                                                         {"255.255.255.255", 0}}) {
    const auto home = claims.find_home(parse_ipv4_address(address).value());
    EXPECT_EQ(home ? to_underlying(home->group) : -1, expected_home) << address;
  }
}

}  // namespace
}  // namespace pomona::fleet
