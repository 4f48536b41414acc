// The open bugs of call records, which docs/known-issues.md lists.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/json.hpp>

#include "tests/records/example_call.hpp"

namespace pomona::records {
namespace {

class RecordIssueTest : public testing::Test {
 protected:
  boost::json::object parse_record() const {
    return boost::json::parse(test::format_example_record(completed, "relay-2")).as_object();
  }

  CompletedCall completed = test::complete_call(test::make_ended_call(test::make_example_call("a")));
};

// A restarted relay has these statistics until its first sweep of the leg.
TEST_F(RecordIssueTest, KnownIssueCallThatEndsJustAfterARestartOfAllRelaysLacksMeasuredSince) {
  completed.legs[0].statistics = dataplane::LegStatistics{};
  const boost::json::object record = parse_record();
  ASSERT_EQ(record.at("duration_ms"), 60'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(record.contains("measured_since")), "measured_since");
}

}  // namespace
}  // namespace pomona::records
