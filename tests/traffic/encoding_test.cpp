#include <gtest/gtest.h>

#include <csignal>

#include "lab/traffic/records.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::lab {
namespace {

TEST(CallProfileText, SurvivesFormatting) {
  const CallProfile profile{CallNumber{7}, 3, 5, 30, 600'000, 2, 4, 99'000, 0.3F, 1.5F, 0.1F, 123'456'789};
  EXPECT_EQ(parse_call_profile(format_call_profile(profile)), profile);
}

TEST(CallProfileText, RejectsOtherParametersAndInvalidValues) {
  for (const std::string& text :
       {std::string(), std::string("load,1"), format_call_profile({}) + ",1", format_call_profile({.codec_index = 6}),
        format_call_profile({.interval_us = 0}), format_call_profile({.leg_count = 3})}) {
    EXPECT_EQ(parse_call_profile(text), std::nullopt) << text;
  }
}

TEST(LatencyHistogram, OverestimatesByAtMostAnEighth) {
  for (Duration latency = 1us; latency < 60s; latency += latency / 50) {
    const Duration bound = get_latency_upper_bound(get_latency_bucket(latency));
    ASSERT_GT(bound, latency);
    ASSERT_LE(bound, latency + latency / 8 + 17us);
  }
}

TEST(RecordStoreDeathTest, KeepsTheRecordsOfAKilledProcess) {
  const test::TemporaryDirectory directory;
  const auto path = directory.get_path() / "records";
  const auto write_records = [&] {
    RecordStore store(path);
    RecordWriter writer(store);
    GapRecord* gap = writer.append_record(GapRecord{});
    for (int index = 0; index < 20'000; ++index) writer.append_record(StallRecord{TimePoint{index * 1s}});
    gap->stream = StreamId{5};
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_records(), testing::KilledBySignal(SIGKILL), "");
  std::ifstream file(path);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  int stall_count = 0;
  visit_records<StallRecord>(
      content, [&](const StallRecord& stall) { EXPECT_EQ(stall.start_time, TimePoint{stall_count++ * 1s}); });
  EXPECT_EQ(stall_count, 20'000);
  std::vector<StreamId> streams;
  visit_records<GapRecord>(content, [&](const GapRecord& gap) { streams.push_back(gap.stream); });
  EXPECT_EQ(streams, std::vector{StreamId{5}});
}

}  // namespace
}  // namespace pomona::lab
