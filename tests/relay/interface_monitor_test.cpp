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

}  // namespace
}  // namespace pomona::relay
