// Loads and layouts in which the deadlines of P3 are missed.
#include <gtest/gtest-spi.h>

#include "tests/control/cluster_fixture.hpp"

namespace pomona::simulation {
namespace {

// Each worker receives at most 2,048 frames per kPollInterval, which is enough for about 2,000 calls.
class PacketRateTest : public ClusterTest {
 protected:
  static constexpr Duration kPollInterval = 10ms;

  PacketRateTest()
      : ClusterTest({.engine_capacities = {4000, 4000},
                     .has_guard = false,
                     .virtual_port_count = 8192,
                     .max_packet_rate = 180'000}) {}

  // Returns the fraction of the admitted calls' packet rate that reaches the engines and the SBC.
  double measure_delivery(int setup_count) {
    scheduler.repeat_task([this] {
      for (HostIndex host = 0; host < environment.topology.relay_count; ++host) {
        cluster.get_relay(host).stall_worker(0, kPollInterval - 1ns);
      }
      return kPollInterval;
    });
    while (setup_count-- > 0) border.start_call(border.describe_call(1), [](const Response&) {});
    scheduler.advance_time(300ms);
    const std::uint64_t initial_count = environment.checker.get_packet_count();
    const std::size_t expected_count = border.list_live_calls().size() * 2 * (200ms / kPtime);
    scheduler.advance_time(200ms);
    return static_cast<double>(environment.checker.get_packet_count() - initial_count) /
           static_cast<double>(expected_count);
  }
};

TEST_F(PacketRateTest, CallsWithinTheWorkersRateGetTheirPackets) { EXPECT_GT(measure_delivery(1000), 0.9); }

TEST_F(PacketRateTest, AdmissionKeepsToThePacketRate) {
  EXPECT_GT(measure_delivery(3000), 0.9);
  EXPECT_EQ(get_status().call_count, 1800U);
  proto::Call emergency_call = border.describe_call(1);
  emergency_call.set_is_emergency(true);
  EXPECT_EQ(start_call(emergency_call).outcome, Outcome::ok);
}

class HostCrashTest : public ClusterTest {
 protected:
  explicit HostCrashTest(std::size_t witness_count = 2)
      : ClusterTest({.witness_count = witness_count, .engine_capacities = {10, 10, 10}, .has_guard = false}) {}

  // Crashes the active and a call's engine. Returns the call's longest gap.
  Duration measure_gap() {
    const proto::Call call = border.describe_call(1);
    EXPECT_EQ(start_call(call).outcome, Outcome::ok);
    scheduler.advance_time(500ms);
    cluster.kill_process(environment.topology.get_engine_host(get_engine_index(call)));
    cluster.kill_process(cluster.get_active_host());
    Duration gap{};
    for (Duration elapsed{}; elapsed < 2s; elapsed += 1ms) {
      scheduler.advance_time(1ms);
      gap = std::max(gap, environment.checker.get_longest_silence());
    }
    return gap;
  }
};

class HostCrashWithoutWitnessesTest : public HostCrashTest {
 protected:
  HostCrashWithoutWitnessesTest() : HostCrashTest(0) {}
};

TEST_F(HostCrashTest, RepinMeetsTheEngineDeadline) { EXPECT_LT(measure_gap(), 300ms); }

TEST_F(HostCrashWithoutWitnessesTest, RepinMeetsTheEngineDeadline) { EXPECT_LT(measure_gap(), 300ms); }

}  // namespace
}  // namespace pomona::simulation
