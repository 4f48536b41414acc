#include "agent/call_pool.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace pomona::agent {
namespace {

constexpr Ipv4Address kLoopbackAddress{0x7f000001};
constexpr std::uint32_t kCapacity = 20;

// Accepts every call until one is named "refused". No test sends to its endpoints.
class AcceptingBackend final : public Backend {
  void create_call(CallRequest request, std::function<void(Result<CallBinding>)> handle_result) override {
    if (request.name.starts_with("refused")) has_ports_ = false;
    if (!has_ports_) return handle_result(make_error("Ran out of ports"));
    CallBinding binding;
    for (PartyBinding& party : binding.parties) party.endpoint = {kLoopbackAddress, next_port_++};
    handle_result(binding);
  }
  void delete_call(const std::string& /*name*/) override {}
  void stop_recording(const std::string& /*name*/) override {}
  void flush_requests(std::function<void()> handle_completion) override { handle_completion(); }
  Result<> get_setup_status(bool /*is_recorded*/) const override { return {}; }
  DiskStatus get_disk_status() const override { return {}; }

  std::uint16_t next_port_ = 4000;
  bool has_ports_ = true;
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

TEST_F(CallPoolTest, RefusalOfACallThatWasDeletedMeanwhileLowersTheCapacity) {
  std::optional<BackendCall> call(std::in_place, driver, std::make_shared<CallRequest>(make_pcmu_request("refused")));
  call.reset();
  for (const TimePoint deadline = Clock::now() + 10s; pool.get_usable_capacity() == kCapacity; pool.handle_tick({})) {
    ASSERT_TRUE(Clock::now() < deadline);
    driver.dispatch_events();
  }
}

// Each of them waits for a setup in the engine, so a re-pin of many misses its deadline.
TEST_F(CallPoolTest, KnownIssueRecordedAndTranscodedSessionsGetNoPreparedCall) {
  CallRequest recorded = make_pcmu_request("recorded");
  recorded.is_recorded = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pool.take_call(recorded).has_value()), "recorded");
  CallRequest transcoded = make_pcmu_request("transcoded");
  for (Codecs* codecs : {&transcoded.parties[1].sent_codecs, &transcoded.parties[1].accepted_codecs}) {
    codecs->at(0).set_name("PCMA");
    codecs->at(0).set_payload_type(8);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pool.take_call(transcoded).has_value()), "transcoded");
  EXPECT_TRUE(take_call());
}

}  // namespace
}  // namespace pomona::agent
