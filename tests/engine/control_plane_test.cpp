#include "engine/control_plane.hpp"

#include <gmock/gmock.h>

#include "tests/engine/relay_messages.hpp"

namespace pomona::test {
namespace {

using engine::RelayAddress;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr RelayAddress kActive{GroupId{0}, {Ipv4Address{1}, 1}};
constexpr RelayAddress kStandby{GroupId{0}, {Ipv4Address{2}, 1}};
constexpr RelayAddress kOtherActive{GroupId{1}, {Ipv4Address{3}, 1}};
const engine::GroupTable kOneGroup = {{kActive.group, {{kActive.endpoint, kStandby.endpoint}}}};
const engine::GroupTable kTwoGroups = {*kOneGroup.begin(), {kOtherActive.group, {{kOtherActive.endpoint}}}};

class ControlPlaneTest : public testing::Test {
 protected:
  // The newest message of each type on a connection.
  struct Connection {
    proto::Register registration;
    std::optional<proto::Inventory> inventory;
    proto::QuotaOffer offer;
  };

  ControlPlaneTest() {
    set_groups(kOneGroup);
    send_message(kActive, make_activate());
  }

  void set_groups(const engine::GroupTable& groups) {
    plane.set_groups(groups, now, effects);
    perform_effects();
  }

  void send_message(RelayAddress relay, const proto::RelayMessage& message) {
    plane.handle_message(relay, message, now, effects);
    perform_effects();
  }

  void advance_time(Duration duration) {
    plane.handle_tick(now += duration, effects);
    perform_effects();
  }

  void add_second_group() {
    set_groups(kTwoGroups);
    send_message(kOtherActive, make_activate());
  }

  void perform_effects() {
    for (const auto& [relay, body] : std::exchange(effects.relay_effects, {})) {
      if (std::holds_alternative<engine::Dial>(body)) plane.handle_connected(relay, effects);
      if (std::holds_alternative<engine::Disconnect>(body)) connections.erase(relay);
      if (const auto* message = std::get_if<proto::EngineMessage>(&body)) {
        if (message->has_registration()) connections[relay] = {message->registration()};
        if (message->has_inventory()) connections.at(relay).inventory = message->inventory();
        if (message->has_quota_offer()) connections.at(relay).offer = message->quota_offer();
      }
    }
    if (!effects.relay_effects.empty()) perform_effects();
  }

  proto::QuotaOffer get_offer(RelayAddress relay) const { return connections.at(relay).offer; }

  proto::Inventory request_inventory(RelayAddress relay, std::uint32_t epoch) {
    connections.at(relay).inventory.reset();
    send_message(relay, make_activate(epoch));
    send_message(relay, make_inventory_request(epoch));
    return connections.at(relay).inventory.value();
  }

  TimePoint now{1h};
  engine::ControlPlane plane{{.name = "engine", .media_address = Ipv4Address{9}, .capacity = 1000}, 1};
  engine::Effects effects;
  std::map<RelayAddress, Connection> connections;
};

TEST_F(ControlPlaneTest, RegistersWithEveryRelayAndOffersASoleGroupEverything) {
  EXPECT_EQ(connections.at(kStandby).registration.incarnation(), connections.at(kActive).registration.incarnation());
  EXPECT_EQ(get_offer(kActive).quota(), 1000U);
  EXPECT_FALSE(connections.at(kStandby).inventory);
}

TEST_F(ControlPlaneTest, GivesANewActiveTheInventoryWithVersionsAndTheOffer) {
  proto::RelayMessage update = make_session(5);
  update.mutable_session_batch()->mutable_sessions(0)->set_version(4);
  for (const auto& message : {make_session(5), make_session(6), make_session(7), make_deletion(6), update}) {
    send_message(kActive, message);
  }
  const proto::Inventory inventory = request_inventory(kStandby, 2);
  EXPECT_THAT(inventory.pin_tokens(), ElementsAre(5, 7));
  EXPECT_THAT(inventory.versions(), ElementsAre(4, make_session(7).session_batch().sessions(0).version()));
  EXPECT_EQ(get_offer(kStandby).quota(), 1000U);
}

TEST_F(ControlPlaneTest, UpdateStaysPendingUntilTheMediaPlaneConfirmsItsVersion) {
  proto::RelayMessage message = make_session(5);
  for (const std::uint64_t version : {1, 2, 3}) {
    message.mutable_session_batch()->mutable_sessions(0)->set_version(version);
    send_message(kActive, message);
    EXPECT_EQ(std::get<engine::SetSession>(effects.media_commands.back().body).needs_confirmation, version > 1);
  }
  plane.handle_session_result({{kActive.group, PinToken{5}}, 2}, effects);
  EXPECT_THAT(request_inventory(kActive, 1).pending_pin_tokens(), ElementsAre(5));
  plane.handle_session_result({{kActive.group, PinToken{5}}, 3}, effects);
  EXPECT_THAT(request_inventory(kActive, 1).pending_pin_tokens(), IsEmpty());
}

TEST_F(ControlPlaneTest, AcceptancesShareOneReceiptThatFollowsTheirRecordingReports) {
  for (const std::uint64_t pin_token : {5, 6, 7}) {
    proto::RelayMessage message = make_session(pin_token);
    for (const std::uint64_t version : {1, 2}) {
      message.mutable_session_batch()->mutable_sessions(0)->set_version(version);
      send_message(kActive, message);
    }
  }
  for (const std::uint64_t pin_token : {5, 6, 7}) {
    engine::SessionResult result{{kActive.group, PinToken{pin_token}}, 2};
    if (pin_token != 7) result.recording_paths = {"part"};
    plane.handle_session_result(result, effects);
  }
  ASSERT_EQ(effects.relay_effects.size(), 3U);
  EXPECT_THAT(std::get<proto::EngineMessage>(effects.relay_effects.back().body).receipt().accepted_pin_tokens(),
              ElementsAre(5, 6, 7));
}

TEST_F(ControlPlaneTest, EngineThatFinishesAGroupsCallsConnectsToEveryOtherGroup) {
  send_message(kActive, make_session(5));
  engine::GroupTable groups;
  for (const GroupId id : {GroupId{1}, GroupId{2}, GroupId{3}}) groups[id] = {{Endpoint{}}};
  set_groups(groups);
  for (const auto& [id, group] : groups) send_message({id}, make_activate());
  groups.insert({*kOneGroup.begin(), {GroupId{4}, {{Endpoint{}}}}});
  set_groups(groups);
  EXPECT_TRUE(connections.contains({GroupId{4}}));
}

TEST_F(ControlPlaneTest, SharesFollowTheWeightsAndTheUsableCapacity) {
  engine::GroupTable groups = kTwoGroups;
  groups[kOtherActive.group].weight = 3;
  set_groups(groups);
  send_message(kOtherActive, make_activate());
  send_message(kActive, make_commit(get_offer(kActive)));
  EXPECT_EQ(get_offer(kActive).quota(), 250U);
  EXPECT_EQ(get_offer(kOtherActive).quota(), 750U);
  plane.limit_capacity(400, effects);
  perform_effects();
  for (const RelayAddress relay : {kActive, kOtherActive, kActive, kOtherActive}) {
    send_message(relay, make_commit(get_offer(relay)));
  }
  EXPECT_EQ(get_offer(kActive).quota(), 100U);
  EXPECT_EQ(get_offer(kOtherActive).quota(), 300U);
}

TEST_F(ControlPlaneTest, IgnoresAReplacedActive) {
  send_message(kActive, make_session(5));
  send_message(kStandby, make_activate(2));
  for (const auto& message :
       {make_activate(1), make_deletion(5), make_session(6), make_session(7, make_call(), {}, 2)}) {
    send_message(kActive, message);
  }
  EXPECT_THAT(request_inventory(kStandby, 2).pin_tokens(), ElementsAre(5));
}

TEST_F(ControlPlaneTest, AMalformedSessionDoesNotAffectTheRestOfItsBatch) {
  proto::RelayMessage message = make_session(5, make_call({}));
  message.MergeFrom(make_session(0));
  message.MergeFrom(make_session(6, make_call(), 3s));
  send_message(kActive, message);
  EXPECT_EQ(std::get<engine::SetSession>(effects.media_commands.back().body).description->start_time, now - 3s);
  EXPECT_THAT(request_inventory(kActive, 1).pin_tokens(), ElementsAre(6));
}

TEST_F(ControlPlaneTest, MovesQuotaOnlyAfterTheNewestOfferIsConfirmed) {
  const proto::QuotaOffer first_offer = get_offer(kActive);
  add_second_group();
  EXPECT_EQ(get_offer(kActive).quota(), 500U);
  send_message(kActive, make_commit(first_offer));
  EXPECT_EQ(get_offer(kOtherActive).quota(), 0U);
  send_message(kActive, make_commit(get_offer(kActive), 800));
  EXPECT_EQ(get_offer(kOtherActive).quota(), 200U);
  send_message(kActive, make_commit(get_offer(kActive)));
  EXPECT_EQ(get_offer(kOtherActive).quota(), 500U);
}

TEST_F(ControlPlaneTest, APartitionedGroupWithCallsKeepsItsQuota) {
  send_message(kActive, make_session(5));
  plane.handle_disconnected(kActive);
  add_second_group();
  advance_time(1h);
  EXPECT_EQ(get_offer(kOtherActive).quota(), 0U);
}

TEST_F(ControlPlaneTest, APartitionedGroupWithoutCallsLosesItsExcessQuotaAndTheIncarnation) {
  const std::uint64_t incarnation = connections.at(kActive).registration.incarnation();
  plane.handle_disconnected(kActive);
  add_second_group();
  advance_time(1min);
  EXPECT_EQ(get_offer(kOtherActive).quota(), 500U);
  EXPECT_NE(connections.at(kActive).registration.incarnation(), incarnation);
}

TEST_F(ControlPlaneTest, LeavesARemovedGroupAfterTheTimeoutAtTheLatest) {
  send_message(kActive, make_session(5));
  set_groups({});
  EXPECT_TRUE(get_offer(kActive).is_leaving());
  advance_time(29s);
  EXPECT_EQ(plane.get_group_count(), 1U);
  advance_time(1s);
  EXPECT_THAT(connections, IsEmpty());
}

TEST_F(ControlPlaneTest, KeepsTheCallsOfAGroupThatIsRestoredWhileLeaving) {
  send_message(kActive, make_session(5));
  set_groups({});
  set_groups(kOneGroup);
  advance_time(1min);
  EXPECT_EQ(get_offer(kActive).quota(), 1000U);
  EXPECT_FALSE(get_offer(kActive).is_leaving());
  EXPECT_THAT(request_inventory(kActive, 1).pin_tokens(), ElementsAre(5));
}

TEST_F(ControlPlaneTest, ServesARemovedRelayUntilItsLinkCloses) {
  set_groups({{kActive.group, {{kStandby.endpoint}}}});
  advance_time(1min);
  ASSERT_TRUE(connections.contains(kActive));
  send_message(kActive, make_session(5));
  plane.handle_disconnected(kActive);
  advance_time(1s);
  EXPECT_FALSE(connections.contains(kActive));
  EXPECT_THAT(request_inventory(kStandby, 2).pin_tokens(), ElementsAre(5));
}

TEST_F(ControlPlaneTest, DisconnectsAtOnceIfAllRelaysAreReplaced) {
  set_groups({{kActive.group, {{kOtherActive.endpoint}}}});
  EXPECT_FALSE(connections.contains(kActive));
  EXPECT_FALSE(connections.contains(kStandby));
}

TEST_F(ControlPlaneTest, IdleEngineKeepsItsOnlyMembershipDuringAnOutageOfTheRelays) {
  const std::uint64_t incarnation = connections.at(kActive).registration.incarnation();
  plane.handle_disconnected(kActive);
  advance_time(1h);
  EXPECT_EQ(connections.at(kActive).registration.incarnation(), incarnation);
}

TEST_F(ControlPlaneTest, RunsNoBackupAndNoMovedSessionOfThePreviousRelease) {
  proto::RelayMessage message = make_session(6);
  message.mutable_session_batch()->mutable_sessions(0)->set_is_backup(true);
  message.mutable_session_batch()->add_moved_pin_tokens(5);
  send_message(kActive, make_session(5));
  send_message(kActive, message);
  EXPECT_THAT(request_inventory(kActive, 1).pin_tokens(), IsEmpty());
}

TEST_F(ControlPlaneTest, RenewingTheIncarnationDropsAllSessions) {
  const std::uint64_t incarnation = connections.at(kActive).registration.incarnation();
  send_message(kActive, make_session(5));
  plane.renew_incarnation(now, effects);
  perform_effects();
  EXPECT_NE(connections.at(kActive).registration.incarnation(), incarnation);
  EXPECT_THAT(request_inventory(kActive, 1).pin_tokens(), IsEmpty());
}

}  // namespace
}  // namespace pomona::test
