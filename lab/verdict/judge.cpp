#include "lab/verdict/judge.hpp"

#include <boost/describe/members.hpp>

#include "lab/verdict/judgment.hpp"

namespace pomona::lab {

std::string describe_stream(StreamId stream) {
  return fmt::format("call load-{} leg {} to {}", to_underlying(get_call_number(stream)), get_leg_index(stream),
                     get_direction(stream) == Direction::to_engine ? "engine" : "SBC");
}

void Judgment::add_example(ViolationCounter counter, TimePoint time, StreamId stream, std::string_view details) {
  ViolationExample& example = report.examples.emplace_back();
  boost::mp11::mp_for_each<boost::describe::describe_members<Violations, boost::describe::mod_public>>(
      [&](auto member) {
        if (member.pointer == counter) example.counter = member.name;
      });
  example.at_s = to_scenario_seconds(time);
  if (stream != kNoStream) example.description = describe_stream(stream) + ": ";
  example.description += details;
}

Report judge_run(const ClusterPlan& plan, const RunLog& log) {
  const Evidence evidence(log);
  Judgment judgment{plan, log, evidence};
  judge_packets(judgment);
  judge_calls(judgment);
  judge_capacity(judgment);
  judge_standbys(judgment);
  const std::uint64_t lost_packet_count = judge_streams(judgment);
  judge_evacuations(judgment);
  judge_digits(judgment);
  judge_recordings(judgment);
  measure_load(judgment, lost_packet_count + judge_unrecorded_gaps(judgment));
  Report& report = judgment.report;
  const auto [dropped_count, reordered_count, duplicated_count, overtaken_count] = evidence.impaired_packet_counts;
  report.media.impaired_packets = {dropped_count, reordered_count + overtaken_count, duplicated_count};
  report.series.interval_s = to_seconds(SampleRecord::kInterval);
  report.passed = report.violations == Violations{} && report.load.generated;
  std::ranges::stable_sort(report.examples, {}, &ViolationExample::at_s);
  return std::move(report);
}

}  // namespace pomona::lab
