#include <gtest/gtest.h>

#include "tests/api/table_backend.hpp"

namespace pomona::test {
namespace {

TEST(IdleTimeout, CallIsReapedOnlyIfAllLegsWereIdleAtOneInstant) {
  TableBackend backend;
  const auto execute_request = [&](control::Request request) {
    control::Response result;
    backend.submit_request(std::move(request), [&](control::Response response) { result = std::move(response); });
    return result;
  };
  proto::Call call;
  call.set_id("call");
  for (int index = 0; index < 2; ++index) call.add_legs()->mutable_codec()->set_clock_rate(8000);
  const control::CallRecord record = execute_request(control::CreateCall{call}).calls.at(0);
  const auto report_idle_leg = [&](std::uint32_t index, Duration expiry_time, Duration check_time) {
    const LegSlot slot{index * kSteeringBucketCount};
    backend.report_idle_leg({slot, record.legs[index].ssrc, TimePoint(expiry_time), TimePoint(check_time)});
    return execute_request(control::GetCall{"call"}).outcome;
  };

  EXPECT_EQ(report_idle_leg(0, 60s, 99s), control::Outcome::ok);
  // Leg 0 sends from 99.5 s to 101 s.
  EXPECT_EQ(report_idle_leg(1, 100s, 100s), control::Outcome::ok);
  EXPECT_EQ(report_idle_leg(1, 100s, 160s), control::Outcome::ok);
  EXPECT_EQ(report_idle_leg(0, 161s, 161s), control::Outcome::ok);
  EXPECT_EQ(report_idle_leg(1, 100s, 162s), control::Outcome::not_found);
}

}  // namespace
}  // namespace pomona::test
