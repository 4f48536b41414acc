#include "relay/status_report.hpp"

#include <gtest/gtest.h>

namespace pomona::relay {
namespace {

using failover::Health;
using failover::Role;

TEST(StatusReport, OnlyAnActiveWithARecentLeaseServes) {
  EXPECT_TRUE(may_serve({.role = Role::active}, 50ms));
  EXPECT_FALSE(may_serve({.role = Role::active}, 400ms));
  EXPECT_FALSE(may_serve({.role = Role::joining}, 0ms));
}

TEST(StatusReport, StandbyWithoutMediaOrHeartbeatsIsUnhealthy) {
  const failover::Member self{RelayId{0}, Incarnation{1}};
  const failover::Member peer{RelayId{1}, Incarnation{2}};
  EXPECT_TRUE(is_standby_healthy({}, self, self));
  EXPECT_FALSE(is_standby_healthy({.health = Health::no_media}, self, self));
  EXPECT_FALSE(is_standby_healthy({.quorum = {.relays_without_quorum = {self.relay}}}, self, self));
  EXPECT_TRUE(is_standby_healthy({.peers = {{peer, true, Health::healthy}}}, self, peer));
  EXPECT_FALSE(is_standby_healthy({.peers = {{peer, true, Health::no_media}}}, self, peer));
  EXPECT_FALSE(is_standby_healthy({.peers = {{peer, false, Health::healthy}}}, self, peer));
}

TEST(StatusReport, StandbyIsUnhealthyIfItsScoreIsLowerThanThatOfTheActive) {
  const failover::Member self{RelayId{0}, Incarnation{1}};
  const failover::Member peer{RelayId{1}, Incarnation{2}};
  failover::Status status{.view = failover::View{.active = self}, .peers = {{peer, true, Health::healthy, {}, {0.75}}}};
  EXPECT_FALSE(is_standby_healthy(status, self, peer));
  status.delivery.score = 0.75;
  EXPECT_TRUE(is_standby_healthy(status, self, peer));
}

TEST(StatusReport, SwitchoverFailsIfAnotherRelayTookOver) {
  const failover::Status status{.role = Role::standby, .view = failover::View{.active = {RelayId{2}}}};
  EXPECT_EQ(describe_switchover_result(status, RelayId{1}).outcome, control::Outcome::no_standby);
  EXPECT_EQ(describe_switchover_result(status, RelayId{2}).outcome, control::Outcome::ok);
  EXPECT_EQ(describe_switchover_result(status, std::nullopt).outcome, control::Outcome::ok);
}

}  // namespace
}  // namespace pomona::relay
