#include "relay/interface_monitor.hpp"

#include <gmock/gmock.h>

namespace pomona::relay {
namespace {

class MockPort : public port::Port {
 public:
  MOCK_METHOD(MacAddress, get_mac_address, (), (const, override));
  MOCK_METHOD(std::size_t, get_queue_count, (), (const, override));
  MOCK_METHOD(port::Queue&, get_queue, (std::size_t), (override));
  Result<bool> check_interface_change() const override { return has_changed; }

  Result<bool> has_changed = false;
};

class InterfaceMonitorTest : public testing::Test {
 protected:
  // The group has three relays.
  bool check_restart_due(std::size_t standby_count, Duration time) {
    const failover::Status status{.view = failover::View{.standbys = std::vector<failover::Member>(standby_count)},
                                  .peers = std::vector<failover::PeerStatus>(2)};
    return monitor.check_restart_due(port, status, TimePoint(time));
  }

  // For an active with one peer, which is not a standby. The media link is down once the interface has changed.
  bool check_last_relay(Duration time, bool is_peer_reachable) {
    failover::Status status{
        .role = failover::Role::active, .view = failover::View{}, .peers = {{.is_reachable = is_peer_reachable}}};
    status.health = *port.has_changed ? failover::Health::no_media : failover::Health::healthy;
    EXPECT_FALSE(monitor.check_restart_due(port, status, TimePoint(time)));
    return monitor.check_outage_timeout(status, TimePoint(time));
  }

  MockPort port;
  InterfaceMonitor monitor;
};

TEST_F(InterfaceMonitorTest, WaitsForAPeerToRejoin) {
  EXPECT_FALSE(check_restart_due(2, 0s));
  port.has_changed = true;
  EXPECT_FALSE(check_restart_due(1, 1s));
  EXPECT_TRUE(check_restart_due(2, 2s));
}

TEST_F(InterfaceMonitorTest, StopsWaitingForAPeerAfterTheTimeout) {
  EXPECT_FALSE(check_restart_due(2, 0s));
  port.has_changed = true;
  EXPECT_FALSE(check_restart_due(1, 9s));
  EXPECT_TRUE(check_restart_due(1, 10s));
}

TEST_F(InterfaceMonitorTest, ActiveWaitsForAStandbyThatIsAsHealthy) {
  failover::Status status{.role = failover::Role::active,
                          .view = failover::View{.standbys = std::vector<failover::Member>(1)},
                          .peers = {{.is_reachable = true, .health = failover::Health::no_media}}};
  port.has_changed = true;
  EXPECT_FALSE(monitor.check_restart_due(port, status, {}));
  status.peers[0].health = failover::Health::healthy;
  EXPECT_TRUE(monitor.check_restart_due(port, status, {}));
}

TEST_F(InterfaceMonitorTest, RestartStaysDueAfterTheChangeIsReverted) {
  port.has_changed = true;
  EXPECT_TRUE(check_restart_due(2, 0s));
  port.has_changed = false;
  EXPECT_TRUE(check_restart_due(1, 1s));
}

TEST_F(InterfaceMonitorTest, OutageTimesOutOnlyWithAChangedInterfaceAndNoMediaLink) {
  failover::Status status{.role = failover::Role::active, .view = failover::View{}, .peers = {{.is_reachable = true}}};
  status.health = failover::Health::no_media;
  const auto check_outage_timeout = [&](Duration time) {
    EXPECT_FALSE(monitor.check_restart_due(port, status, TimePoint(time)));
    return monitor.check_outage_timeout(status, TimePoint(time));
  };
  for (const Duration time : {0s, 20s}) EXPECT_FALSE(check_outage_timeout(time));
  port.has_changed = make_error("No such device");
  for (const Duration time : {21s, 40s}) EXPECT_FALSE(check_outage_timeout(time));
  port.has_changed = true;
  EXPECT_FALSE(check_outage_timeout(61s));
  status.health = failover::Health::healthy;
  EXPECT_FALSE(check_outage_timeout(80s));
  status.health = failover::Health::no_media;
  for (const Duration time : {81s, 90s}) EXPECT_FALSE(check_outage_timeout(time));
  EXPECT_TRUE(check_outage_timeout(91s));
}

TEST_F(InterfaceMonitorTest, LastRelayRestartsAtOnceIfItsPeersHaveBeenDownForTheTimeout) {
  EXPECT_FALSE(check_last_relay(0s, /*is_peer_reachable=*/true));
  EXPECT_FALSE(check_last_relay(20s, /*is_peer_reachable=*/false));
  port.has_changed = true;
  EXPECT_TRUE(check_last_relay(21s, /*is_peer_reachable=*/false));
}

TEST_F(InterfaceMonitorTest, LastRelayWaitsForNoPeerThatHasJustDied) {
  EXPECT_FALSE(check_last_relay(0s, /*is_peer_reachable=*/false));
  EXPECT_FALSE(check_last_relay(20s, /*is_peer_reachable=*/true));
  port.has_changed = true;
  EXPECT_TRUE(check_last_relay(23s, /*is_peer_reachable=*/false));
}

}  // namespace
}  // namespace pomona::relay
