// The stream of an unrecorded gap is unknown, so it must meet the strictest limit of any stream at its time.
#include "lab/verdict/fault_windows.hpp"
#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

TimeRange get_gap_range(const SampleRecord& sample) {
  return {sample.start_time - sample.worst_unrecorded_gap, sample.start_time + SampleRecord::kInterval};
}

void judge_sample(Judgment& judgment, const NodePlan& node, const SampleRecord& sample) {
  const Duration gap = sample.worst_unrecorded_gap;
  const TimeRange range = get_gap_range(sample);
  Report& report = judgment.report;
  report.media.unrecorded_gaps += sample.unrecorded_gap_count;
  raise_maximum(report.series.worst_gap_ms[judgment.get_series_index(range.start)], gap);
  raise_maximum(report.media.worst_unaffected_gap_ms, gap);
  ViolationCounter counter = gap > kMaxUnaffectedGap ? &Violations::unaffected_stream_gaps : nullptr;
  for (std::size_t index = 0; index < report.faults.size(); ++index) {
    const FaultWindow window = make_fault_window(judgment.log, index);
    if (!range.overlaps({window.start_time, window.deadline})) continue;
    raise_maximum(report.faults[index].worst_gap_ms, gap);
    if (window.affects_streams() && gap > window.max_recovery) counter = &Violations::recovery_deadline_misses;
  }
  if (counter == nullptr) return;
  judgment.add_violation(counter, sample.start_time, kNoStream, [&] {
    return fmt::format("{} had too many gaps to record, the longest of {:.1f} ms", node.name, to_milliseconds(gap));
  });
}

}  // namespace

std::uint64_t judge_unrecorded_gaps(Judgment& judgment) {
  std::uint64_t lost_packet_count = 0;
  for (const NodeRecords& records : judgment.log.records) {
    visit_records<SampleRecord>(records.records, [&](const SampleRecord& sample) {
      if (sample.unrecorded_gap_count == 0 || !get_gap_range(sample).overlaps(judgment.get_measured_range())) return;
      judge_sample(judgment, *records.node, sample);
      lost_packet_count += sample.unrecorded_loss_count;
    });
  }
  return lost_packet_count;
}

}  // namespace pomona::lab
