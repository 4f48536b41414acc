#include "agent/call_pool.hpp"

#include <gtest/gtest.h>

namespace pomona::agent {
namespace {

constexpr Ipv4Address kLoopbackAddress{0x7f000001};
constexpr std::uint32_t kCapacity = 20;

// Accepts every call. No test sends to its endpoints.
class AcceptingBackend final : public Backend {
  void create_call(CallRequest /*request*/, std::function<void(Result<CallBinding>)> handle_result) override {
    CallBinding binding;
    for (PartyBinding& party : binding.parties) party.endpoint = {kLoopbackAddress, next_port_++};
    handle_result(binding);
  }
  void delete_call(const std::string& /*name*/) override {}
  void flush_requests(std::function<void()> handle_completion) override { handle_completion(); }
  Result<> get_setup_status(bool /*is_recorded*/) const override { return {}; }
  Result<> get_recording_status() const override { return {}; }

  std::uint16_t next_port_ = 4000;
};

// With a `max_size` of 0, all calls of the capacity check become surplus. Its last tick deletes 16, and leaves 4.
class CallPoolTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const TimePoint deadline = Clock::now() + 10s; !pool.is_capacity_verified(); pool.handle_tick({})) {
      ASSERT_TRUE(Clock::now() < deadline);
      driver.dispatch_events();
    }
  }

  bool take_call() { return pool.take_call(make_pcmu_request("call")).has_value(); }

  BackendDriver driver{[](net::EventLoop& /*loop*/) { return std::make_unique<AcceptingBackend>(); }, kLoopbackAddress};
  CallPool pool{driver, kCapacity, /*max_size=*/0};
};

TEST_F(CallPoolTest, StatusChangeOfASessionDestroysNoCall) {
  pool.set_load({});
  EXPECT_TRUE(take_call());
}

TEST_F(CallPoolTest, NewSessionDeletesSurplusCallsAtOnce) {
  pool.set_load({.assigned = 1});
  EXPECT_FALSE(take_call());
}

}  // namespace
}  // namespace pomona::agent
