// The failure detector with the short lease that applies behind a guard.
#include <gtest/gtest.h>

#include "tests/failover/simulated_group.hpp"

namespace pomona::failover {
namespace {

class DetectorTest : public testing::Test, public SimulatedGroup {
 protected:
  DetectorTest() : SimulatedGroup(1, make_guarded_timers()) {
    advance_time(500ms);
    initial_view = get_stored_view();
  }

  void TearDown() override { EXPECT_EQ(violation, "") << trace; }

  Duration measure_takeover() {
    kill_relay(get_active_index());
    return wait_until([&] { return is_settled(); });
  }

  std::string make_keepalive(int source, int destination) {
    return HeartbeatCodec("secret").encode_keepalive({.self = get_relay(source).member},
                                                     static_cast<RelayId>(destination), get_local_time(source));
  }

  void deliver_datagram(int destination, const std::string& datagram) {
    EXPECT_TRUE(get_relay(destination).coordinator.handle_datagram(to_bytes(datagram), get_local_time(destination)));
  }

  void stall_heartbeat_thread(int index, Duration duration) {
    get_relay(index).heartbeat_thread.paused_until = get_time() + duration;
    for (; duration > 0ms; duration -= 1ms) {
      advance_time(1ms);
      for (const int offset : {1, 2}) {
        const int peer = (index + offset) % kRelayCount;
        deliver_datagram(peer, make_keepalive(index, peer));
      }
    }
  }

  View initial_view;
};

TEST_F(DetectorTest, TakeoverTakesLessThanOnePacketTime) { EXPECT_LT(measure_takeover(), 16ms); }

TEST_F(DetectorTest, KeepalivesPreventTakeoverAndEvictionWithoutRaisingTheTimeout) {
  for (const int index : {0, 1}) {
    stall_heartbeat_thread(index, 70ms);
    advance_time(100ms);
  }
  EXPECT_EQ(get_stored_view(), initial_view);
  EXPECT_LT(measure_takeover(), 16ms);
}

TEST_F(DetectorTest, KeepalivesDoNotHideAHungHeartbeatThread) {
  stall_heartbeat_thread(1, 90ms);
  EXPECT_EQ(get_stored_view().standbys, std::vector{get_relay(2).member});
  advance_time(100ms);
  EXPECT_EQ(get_active_index(), 0);
  stall_heartbeat_thread(0, 160ms);
  EXPECT_NE(get_active_index(), 0);
}

TEST_F(DetectorTest, ReplayedKeepaliveDoesNotDelayATakeover) {
  const std::array keepalives{make_keepalive(0, 1), make_keepalive(0, 2)};
  kill_relay(0);
  for (int count = 0; count < 16; ++count) {
    for (const int index : {1, 2}) deliver_datagram(index, keepalives.at(index - 1));
    advance_time(1ms);
  }
  EXPECT_TRUE(is_settled());
}

TEST_F(DetectorTest, StandbyThatAloneMissesTheActiveIsEvicted) {
  links[0][1].is_cut = true;
  advance_time(1s);
  EXPECT_EQ(get_stored_view().epoch, initial_view.epoch);
  EXPECT_EQ(get_stored_view().standbys, std::vector{get_relay(2).member});
}

TEST_F(DetectorTest, ActiveMayResumeLastAfterAStallOfAllRelays) {
  pause_relay(0, 108ms);
  pause_relay(1, 100ms);
  pause_relay(2, 100ms);
  advance_time(1s);
  EXPECT_EQ(get_stored_view(), initial_view);
}

TEST_F(DetectorTest, TimeoutRisesAfterAFalseTakeoverAndDecays) {
  for (int count = 0; count < 5; ++count) {
    pause_relay(get_active_index(), 18ms);
    advance_time(200ms);
  }
  EXPECT_EQ(get_stored_view().epoch, Epoch{2});
  is_appending = false;
  advance_time(30s);
  EXPECT_LT(measure_takeover(), 16ms);
}

}  // namespace
}  // namespace pomona::failover
