// The inputs and the growing report that the parts of the verdict share.
#pragma once

#include "lab/verdict/evidence.hpp"
#include "lab/verdict/report.hpp"

namespace pomona::lab {

using ViolationCounter = std::uint64_t Violations::*;

std::string describe_stream(StreamId stream);

inline void raise_maximum(double& maximum_ms, Duration value) {
  maximum_ms = std::max(maximum_ms, to_milliseconds(value));
}

struct Judgment {
  static constexpr std::uint64_t kExamplesPerCounter = 5;

  const ClusterPlan& plan;
  const RunLog& log;
  const Evidence& evidence;
  Report report;
  // By fault index: when the last audio that the fault interrupted was due again, if a full-rate stream shows that.
  std::map<std::size_t, TimePoint> outage_end_times;

  TimeRange get_measured_range() const { return {log.start_time, log.end_time}; }
  double to_scenario_seconds(TimePoint time) const { return to_seconds(time - log.start_time); }
  // Returns the position of `time` in a time series, clamped to the measured phase.
  std::size_t get_series_index(TimePoint time) const {
    return (std::max(std::min(time, log.end_time - 1ns), log.start_time) - log.start_time) / SampleRecord::kInterval;
  }
  std::size_t get_series_size() const { return get_series_index(log.end_time) + 1; }

  // `describe_violation` returns the details of an example.
  void add_violation(ViolationCounter counter, TimePoint time, StreamId stream, auto describe_violation,
                     std::uint64_t count = 1) {
    if (report.violations.*counter < kExamplesPerCounter) add_example(counter, time, stream, describe_violation());
    report.violations.*counter += count;
  }

  void add_example(ViolationCounter counter, TimePoint time, StreamId stream, std::string_view details);
};

// Each of these adds its violations and figures to the report.

// What the checkers found in single packets.
void judge_packets(Judgment& judgment);
// The API's responses, and the engines that served each call.
void judge_calls(Judgment& judgment);
// Engine load and refusals.
void judge_capacity(Judgment& judgment);
// The time that an available relay takes to become a confirmed standby.
void judge_standbys(Judgment& judgment);
// Gaps and deadlines. Returns the number of packets lost outside the recovery windows.
std::uint64_t judge_streams(Judgment& judgment);
// The time until the calls have left an impaired node. Call it after judge_streams.
void judge_evacuations(Judgment& judgment);
// Digits that were shortened or lost. Call it after judge_streams.
void judge_digits(Judgment& judgment);
// What the engines recorded.
void judge_recordings(Judgment& judgment);
// The gaps that exist only as totals. Returns the number of packets lost in them.
std::uint64_t judge_unrecorded_gaps(Judgment& judgment);
// Rates, latencies and whether the load was generated.
void measure_load(Judgment& judgment, std::uint64_t lost_packet_count);

}  // namespace pomona::lab
