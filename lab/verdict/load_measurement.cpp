#include <cmath>
#include <numeric>

#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

// The load was not generated if more than this share of the packets was skipped, or of the setups was late.
constexpr double kMaxShortfall = 0.01;
constexpr Duration kMaxSetupLateness = 100ms;
constexpr Duration kRelayRecoveryTime = 500ms;

double divide_or_zero(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }

// `get_latency` maps a rank, from 1 to `count`, to its latency.
LatencyReport summarize_latencies(std::uint64_t count, auto get_latency) {
  if (count == 0) return {};
  const auto get_quantile_ms = [&](double quantile) {
    return to_milliseconds(get_latency(static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count)))));
  };
  return {get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(0.999), get_quantile_ms(1)};
}

void measure_media(Judgment& judgment, std::uint64_t lost_packet_count) {
  const RunLog& log = judgment.log;
  Report& report = judgment.report;
  report.series.packets_per_s.resize(judgment.get_series_size());
  double sent_count = 0;
  double skipped_count = 0;
  std::array<std::uint64_t, kLatencyBucketCount> counts{};
  for (const NodeRecords& records : log.records) {
    visit_records<SampleRecord>(records.records, [&](const SampleRecord& sample) {
      const TimePoint middle_time = sample.start_time + SampleRecord::kInterval / 2;
      if (middle_time < log.start_time || middle_time >= log.end_time) return;
      report.series.packets_per_s[judgment.get_series_index(middle_time)] +=
          sample.received_packet_count / to_seconds(SampleRecord::kInterval);
      report.media.forwarded_packets_per_s += sample.received_packet_count / to_seconds(log.end_time - log.start_time);
      std::ranges::transform(counts, sample.latency_counts, counts.begin(), std::plus<>());
      sent_count += sample.sent_packet_count;
      if (!is_suspended(log, records.node,
                        {sample.start_time - kMaxUnaffectedGap, sample.start_time + SampleRecord::kInterval})) {
        skipped_count += sample.skipped_packet_count;
      }
    });
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  report.media.latency_ms = summarize_latencies(counts.back(), [&](std::uint64_t rank) {
    return get_latency_upper_bound(std::ranges::lower_bound(counts, rank) - counts.begin());
  });
  report.media.loss_fraction = std::min(divide_or_zero(static_cast<double>(lost_packet_count), sent_count), 1.0);
  if (const double limit = judgment.plan.scenario.max_loss_fraction; report.media.loss_fraction > limit) {
    judgment.add_violation(&Violations::excess_loss, log.end_time, kNoStream, [&] {
      return fmt::format("{:.2g} of the packets were lost, above {}", report.media.loss_fraction, limit);
    });
  }
  report.load.skipped_packet_fraction = divide_or_zero(skipped_count, sent_count + skipped_count);
}

LatencyReport summarize_latencies(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  return summarize_latencies(latencies.size(), [&](std::uint64_t rank) { return latencies[rank - 1]; });
}

bool overlaps_relay_fault(const RunLog& log, TimeRange range) {
  return std::ranges::any_of(log.faults, [&](const AppliedFault& applied) {
    return applied.fault.target.is_relay() &&
           range.overlaps({applied.start_time, applied.start_time + kRelayRecoveryTime});
  });
}

void measure_setups(Judgment& judgment) {
  Report& report = judgment.report;
  const TimeRange range = judgment.get_measured_range();
  std::vector<Duration> latencies;
  std::vector<Duration> steady_latencies;
  std::vector<Duration> refusal_latencies;
  double setup_count = 0;
  double late_count = 0;
  for (const CallEvidence& call : judgment.evidence.calls) {
    if (call.outcome == SetupOutcome::refused) refusal_latencies.push_back(call.response_time - call.request_time);
    if (!range.contains(call.scheduled_time)) continue;
    if (call.outcome == SetupOutcome::acknowledged) {
      latencies.push_back(call.response_time - call.scheduled_time);
      if (!overlaps_relay_fault(judgment.log, {call.scheduled_time, call.response_time}))
        steady_latencies.push_back(latencies.back());
    }
    ++setup_count;
    const bool is_late = call.request_time - call.scheduled_time > kMaxSetupLateness &&
                         !is_suspended(judgment.log, call.process->node, {call.scheduled_time, call.request_time});
    if (is_late || call.outcome == SetupOutcome::not_sent) ++late_count;
  }
  const std::vector<CallEvidence>& calls = judgment.evidence.calls;
  report.setups.cross_group_fraction =
      divide_or_zero(static_cast<double>(std::ranges::count_if(calls, &CallEvidence::spans_home_groups)),
                     static_cast<double>(calls.size()));
  report.setups.refused = refusal_latencies.size();
  report.setups.refusal_latency_ms = summarize_latencies(std::move(refusal_latencies));
  report.setups.latency_ms = summarize_latencies(latencies);
  report.setups.steady_latency_ms = summarize_latencies(std::move(steady_latencies));
  report.setups.acknowledged_per_s =
      divide_or_zero(static_cast<double>(latencies.size()), to_seconds(range.end - range.start));
  report.load.late_setup_fraction = divide_or_zero(late_count, setup_count);
}

}  // namespace

void measure_load(Judgment& judgment, std::uint64_t lost_packet_count) {
  measure_media(judgment, lost_packet_count);
  measure_setups(judgment);
  LoadReport& load = judgment.report.load;
  for (const ProcessEvidence& process : judgment.evidence.processes) {
    for (const TimeRange& stall : process.stalls) {
      raise_maximum(load.longest_sender_stall_ms, stall.get_overlap(judgment.get_measured_range()));
    }
  }
  // A lab thread that cannot run for this long causes gaps by itself.
  const bool has_caused_gaps = load.longest_sender_stall_ms > to_milliseconds(kMaxUnaffectedGap) &&
                               judgment.report.violations.unaffected_stream_gaps > 0;
  // Without the records of the initial calls, every check would pass for lack of evidence.
  load.generated = judgment.evidence.calls.size() >= judgment.plan.scenario.traffic.calls &&
                   load.skipped_packet_fraction <= kMaxShortfall && load.late_setup_fraction <= kMaxShortfall &&
                   !has_caused_gaps;
}

}  // namespace pomona::lab
