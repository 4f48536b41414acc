#include "tests/control/scripted_group.hpp"

namespace pomona::control {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr Ipv4Address kDialler{0x0a000001};
constexpr Ipv4Address kSecondDiallerAddress{0x0a000102};
constexpr Ipv4Address kOtherSbc{0x0b000001};

class SbcLimitTest : public ScriptedGroupTest {
 protected:
  void set_limits(const std::vector<SbcLimit>& limits) {
    for (const auto& relay : relays) relay->controller.set_sbc_limits(limits);
  }

  void limit_dialler(std::uint32_t max_call_count, std::uint32_t max_setups_per_s) {
    set_limits({{"dialler", {*parse_ipv4_prefix("10.0.0.0/16")}, max_call_count, max_setups_per_s}});
  }

  // The port is also the identifier.
  static proto::Call describe_call_from(Ipv4Address address, std::uint16_t port, bool is_emergency = false) {
    proto::Call call = describe_call(std::to_string(port), port);
    set_endpoint(*call.mutable_legs(0)->mutable_remote(), {address, port});
    call.set_is_emergency(is_emergency);
    return call;
  }

  Response start_call(Ipv4Address address, bool is_emergency = false) {
    return execute_request(CreateCall{describe_call_from(address, last_port += 2, is_emergency)});
  }

  // Offers a short call every 10 ms, and returns how many were admitted.
  std::size_t count_admitted_setups(Duration duration) {
    std::size_t count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const TimePoint start_time = now;
      count += start_call(kDialler).outcome == Outcome::ok ? 1 : 0;
      submit_request(DeleteCall{std::to_string(last_port)});
      advance_time(start_time + 10ms - now);
    }
    return count;
  }

  std::vector<SbcStatus> get_sbcs() { return get_active().controller.get_status().sbcs; }

  std::uint16_t last_port = 1000;
};

TEST_F(SbcLimitTest, CallLimitRefusesOnlyNewOrdinaryCallsOfItsSbc) {
  limit_dialler(2, 0);
  ASSERT_EQ(start_call(kDialler).outcome, Outcome::ok);
  ASSERT_EQ(start_call(kSecondDiallerAddress).outcome, Outcome::ok);
  const Response refusal = start_call(kDialler);
  EXPECT_EQ(refusal.outcome, Outcome::overloaded);
  EXPECT_EQ(refusal.message, "the call would exceed max_calls of SBC \"dialler\", which is 2");
  EXPECT_EQ(start_call(kOtherSbc).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(CreateCall{describe_call_from(kDialler, 1002)}).outcome, Outcome::ok);
  EXPECT_EQ(execute_request(UpdateCall{describe_call_from(kSecondDiallerAddress, 1002), 1}).outcome, Outcome::ok);
  execute_request(DeleteCall{"1002"});
  EXPECT_EQ(start_call(kDialler).outcome, Outcome::ok);
  EXPECT_EQ(start_call(kDialler, /*is_emergency=*/true).outcome, Outcome::ok);
  EXPECT_THAT(get_sbcs(), ElementsAre(FieldsAre("dialler", 3, 1)));
}

TEST_F(SbcLimitTest, RateLimitAdmitsABurstOfOneSecondAndThenItsRate) {
  limit_dialler(0, 20);
  EXPECT_NEAR(count_admitted_setups(2s), 20 + 40, 1);
  EXPECT_NEAR(count_admitted_setups(2s), 40, 1);
  advance_time(10s);
  EXPECT_NEAR(count_admitted_setups(1s), 20 + 20, 1);
}

TEST_F(SbcLimitTest, EmergencyCallsAndRepetitionsUseNoneOfTheRate) {
  limit_dialler(0, 2);
  ASSERT_EQ(start_call(kDialler).outcome, Outcome::ok);
  ASSERT_EQ(execute_request(CreateCall{describe_call_from(kDialler, last_port)}).outcome, Outcome::ok);
  ASSERT_EQ(start_call(kDialler, /*is_emergency=*/true).outcome, Outcome::ok);
  EXPECT_EQ(start_call(kDialler).outcome, Outcome::ok);
  EXPECT_THAT(start_call(kDialler).message, HasSubstr("max_setups_per_s"));
  EXPECT_EQ(start_call(kDialler, /*is_emergency=*/true).outcome, Outcome::ok);
  limit_dialler(100, 2);
  EXPECT_THAT(start_call(kDialler).message, HasSubstr("max_setups_per_s"));
}

TEST_F(SbcLimitTest, CountFollowsTheLongestPrefixAndEveryChangeOfACall) {
  start_call(kDialler);
  start_call(kSecondDiallerAddress);
  set_limits({{"rest", {*parse_ipv4_prefix("0.0.0.0/0")}}, {"dialler", {*parse_ipv4_prefix("10.0.0.0/24")}}});
  EXPECT_THAT(get_sbcs(), ElementsAre(FieldsAre("rest", 1, 0), FieldsAre("dialler", 1, 0)));
  ASSERT_EQ(execute_request(UpdateCall{describe_call_from(kDialler, 1004), 1}).outcome, Outcome::ok);
  engines[0]->is_running = false;
  advance_time(500ms);
  EXPECT_THAT(get_sbcs(), ElementsAre(FieldsAre("rest", 0, 0), FieldsAre("dialler", 2, 0)));
  set_limits({});
  EXPECT_EQ(execute_request(DeleteCall{"1002"}).outcome, Outcome::ok);
  EXPECT_THAT(get_sbcs(), testing::IsEmpty());
}

TEST_F(SbcLimitTest, CountSurvivesATakeoverByARelayThatNeededASnapshot) {
  limit_dialler(8, 0);
  for (int count = 0; count < 2; ++count) start_call(kDialler);
  set_standbys({2});
  execute_request(DeleteCall{"1002"});
  for (int count = 0; count < 7; ++count) ASSERT_EQ(start_call(kDialler).outcome, Outcome::ok);
  start_epoch(1);
  wait_until_serving();
  EXPECT_EQ(start_call(kDialler).outcome, Outcome::overloaded);
  EXPECT_THAT(get_sbcs(), ElementsAre(FieldsAre("dialler", 8, 1)));
}

}  // namespace
}  // namespace pomona::control
