#include "relay/metrics.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "config/reader.hpp"
#include "lab/process/child_process.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pomona::relay {
namespace {

using testing::HasSubstr;

std::string format_sample() {
  MetricSources sources{.group = GroupId{3}};
  sources.certificate_expiry_time_s = 1'800'000'000;
  sources.failover.peers.emplace_back();
  sources.control.sbcs.emplace_back();
  sources.failover.quorum.voters.push_back({.name = "witness-0"});
  sources.control.engines.push_back({.name = "a\"\n", .load = 7});
  sources.requests.setup_counts.front() = 2;
  sources.requests.setup_counts.back() = 1;
  sources.dataplane.received_frame_count = 123'456'789'012'345;
  sources.dataplane.drop_counts[to_underlying(dataplane::DropReason::transmit_overflow)] = 4;
  sources.port.transmit_drop_count = 5;
  sources.records.sbcs = {{records::SbcQuality::kOtherAddresses, {}},
                          {Ipv4Address{0xC6120001}, {.sent = {.mos = 3.5}}}};
  return format_metrics(sources);
}

// Returns the first capture group of each match.
std::set<std::string> find_matches(const std::string& text, const char* pattern) {
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

std::string read_file(const char* path) { return config::load_file(path).value(); }

TEST(Metrics, FormatsLabelsLargeCountersAndHistogram) {
  const std::string text = format_sample();
  EXPECT_THAT(text, HasSubstr(R"(pomona_engine_load{group="3",engine="a\"\n"} 7)"));
  EXPECT_THAT(text, HasSubstr(R"(pomona_received_frames_total{group="3"} 123456789012345)"));
  EXPECT_THAT(text, HasSubstr(R"(pomona_setup_duration_seconds_bucket{group="3",le="1"} 2)"));
  EXPECT_THAT(text, HasSubstr(R"(pomona_setup_duration_seconds_bucket{group="3",le="+Inf"} 3)"));
  EXPECT_THAT(text, HasSubstr(R"(pomona_sbc_mos_total{group="3",sbc="198.18.0.1",direction="to_sbc"} 3.5)"));
  EXPECT_THAT(text, HasSubstr(R"(pomona_sbc_round_trips_total{group="3",sbc="other"} 0)"));
}

// Prometheus keeps only one sample of a repeated series, and promtool does not report the repetition.
TEST(Metrics, ListEachSeriesOnce) {
  std::istringstream text(format_sample());
  std::set<std::string> series;
  for (std::string line; std::getline(text, line);) {
    EXPECT_TRUE(line.starts_with('#') || series.insert(line.substr(0, line.rfind(' '))).second) << line;
  }
  EXPECT_THAT(text.str(), HasSubstr(R"(reason="transmit_overflow"} 9)"));
}

TEST(Metrics, PassPromtool) {
  const test::TemporaryDirectory directory;
  const auto log_path = directory.get_path() / "promtool.log";
  lab::ChildProcess promtool(
      {"sh", "-c", "promtool check metrics < \"$0\"", directory.write_file("metrics", format_sample())}, log_path);
  EXPECT_EQ(promtool.wait_for_exit(), 0) << read_file(log_path.c_str());
}

TEST(Metrics, MatchManualAlertsAndDashboard) {
  const std::set<std::string> names = find_matches(format_sample(), "# TYPE (\\w+)");
  const char* const pattern = R"(\b((?:pomona|process)_\w+?)(?:_bucket)?\b)";
  EXPECT_THAT(find_matches(read_file("docs/monitoring.md"), pattern), testing::ContainerEq(names));
  for (const char* path :
       {"packaging/monitoring/alerts.yml", "packaging/monitoring/dashboard.json", "docs/runbook.md"}) {
    EXPECT_THAT(find_matches(read_file(path), pattern),
                testing::AllOf(testing::Not(testing::IsEmpty()), testing::IsSubsetOf(names)))
        << path;
  }
}

TEST(Alerts, EachHasRunbookEntry) {
  const std::set<std::string> alerts = find_matches(read_file("packaging/monitoring/alerts.yml"), "alert: (\\w+)");
  ASSERT_FALSE(alerts.empty());
  EXPECT_EQ(find_matches(read_file("docs/runbook.md"), "### (Pomona\\w+)"), alerts);
  EXPECT_EQ(find_matches(read_file("tests/relay/alerts_test.yml"), "alertname=\"(\\w+)"), alerts);
}

}  // namespace
}  // namespace pomona::relay
