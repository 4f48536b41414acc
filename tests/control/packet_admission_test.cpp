#include "control/calls/packet_admission.hpp"

#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

constexpr std::uint64_t kRate = 1'000'000;
constexpr int kIntervalsPerSecond = 20;

class PacketAdmissionTest : public testing::Test {
 protected:
  void record_loads(int count, double load, std::uint64_t packet_rate = kRate, bool is_confirmed = true) {
    for (int index = 0; index < count; ++index) admission.record_load(load, is_confirmed, packet_rate);
  }

  std::optional<std::uint64_t> get_capacity() const { return admission.get_status().capacity; }

  Config config{.max_packet_load_percent = 90};
  PacketAdmission admission{config};
};

TEST_F(PacketAdmissionTest, LowLoadSetsNoLimit) {
  record_loads(kIntervalsPerSecond, 0.6);
  EXPECT_TRUE(admission.check_setup(100 * kRate));
}

TEST_F(PacketAdmissionTest, UnconfirmedLoadCountsOnlyForALimitBelowTheDefault) {
  record_loads(10 * kIntervalsPerSecond, 1, kRate, /*is_confirmed=*/false);
  EXPECT_EQ(get_capacity(), std::nullopt);
  config.max_packet_load_percent = 50;
  record_loads(10 * kIntervalsPerSecond, 1, kRate, /*is_confirmed=*/false);
  EXPECT_EQ(get_capacity(), 500'000);
}

TEST_F(PacketAdmissionTest, BurstOfSetupsStopsAtTheRateThatWouldReachTheLimit) {
  record_loads(kIntervalsPerSecond, 0.75);
  EXPECT_TRUE(admission.check_setup(1'200'000));
  EXPECT_EQ(admission.check_setup(1'200'001).error(),
            "the call would exceed the relay's measured capacity of 1200000 packets/s");
  EXPECT_EQ(admission.get_status().refused_call_count, 1U);
}

TEST_F(PacketAdmissionTest, SteadyTrafficIsRefusedOnlyAfterALongSaturation) {
  record_loads(kIntervalsPerSecond, 0.75);
  record_loads(4, 1);
  EXPECT_EQ(get_capacity(), 1'200'000);
  record_loads(60 * kIntervalsPerSecond, 0.94);
  EXPECT_EQ(get_capacity(), 1'030'000);
  record_loads(2 * kIntervalsPerSecond, 1);
  EXPECT_EQ(get_capacity(), 1'030'000);
  record_loads(2 * kIntervalsPerSecond, 1);
  EXPECT_EQ(get_capacity(), 900'000);
}

TEST_F(PacketAdmissionTest, SlowGrowthStopsAtTheLimit) {
  record_loads(kIntervalsPerSecond, 0.9);
  record_loads(kIntervalsPerSecond, 0.92, 1'025'000);
  EXPECT_FALSE(admission.check_setup(1'031'000));
  record_loads(1, 0.92, 1'025'000);
  EXPECT_THAT(get_capacity(), testing::Optional(testing::Lt(1'025'000)));
}

TEST_F(PacketAdmissionTest, CapacityRisesSlowlyAfterAnOverloadUnlessTheLoadIsLow) {
  record_loads(4 * kIntervalsPerSecond, 1);
  record_loads(kIntervalsPerSecond, 0.75);
  EXPECT_THAT(get_capacity(), testing::Optional(testing::AllOf(testing::Gt(900'000), testing::Lt(920'000))));
  record_loads(20 * kIntervalsPerSecond, 0.75);
  EXPECT_EQ(get_capacity(), 1'200'000);
  record_loads(4 * kIntervalsPerSecond, 1);
  record_loads(5, 0.5);
  EXPECT_EQ(get_capacity(), std::nullopt);
}

TEST_F(PacketAdmissionTest, LimitOfZeroOnlyReportsTheLoad) {
  config.max_packet_load_percent = 0;
  record_loads(kIntervalsPerSecond, 1);
  EXPECT_TRUE(admission.check_setup(2 * kRate));
  EXPECT_EQ(admission.get_status().load, 1);
}

TEST_F(ScriptedGroupTest, SaturatedRelayRefusesOnlyNewOrdinaryCalls) {
  ASSERT_EQ(execute_request(CreateCall{describe_call("first", 1000)}).outcome, Outcome::ok);
  for (int index = 0; index < 4 * kIntervalsPerSecond; ++index) get_active().controller.record_packet_load(1, true);
  EXPECT_EQ(execute_request(CreateCall{describe_call("second", 1002)}).outcome, Outcome::overloaded);
  EXPECT_EQ(execute_request(CreateCall{describe_call("first", 1000)}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(UpdateCall{describe_call("first", 1004), 1}).outcome, Outcome::ok);
  proto::Call emergency_call = describe_call("emergency", 1006);
  emergency_call.set_is_emergency(true);
  EXPECT_EQ(execute_request(CreateCall{emergency_call}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(DeleteCall{"first"}).outcome, Outcome::ok);
  EXPECT_EQ(get_active().controller.get_status().packets.refused_call_count, 1U);
}

}  // namespace
}  // namespace pomona::control
