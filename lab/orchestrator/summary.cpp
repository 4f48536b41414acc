#include "lab/orchestrator/summary.hpp"

#include <boost/json.hpp>

#include "lab/cluster/errors.hpp"
#include "lab/orchestrator/progress_display.hpp"

namespace pomona::lab {
namespace {

namespace json = boost::json;

struct Promise {
  std::string_view title;
  // Members of Violations.
  std::vector<std::string_view> counters;
};

std::string format_promise(std::string_view title, const json::object& counters) {
  std::vector<std::string> violations;
  for (const auto& [name, count] : counters) {
    if (count != 0)
      violations.push_back(fmt::format("{} = {}", std::string_view(name), format_count(count.to_number<double>())));
  }
  return fmt::format("{:<62}{}{}\n", title, violations.empty() ? "held" : "VIOLATED: ", fmt::join(violations, ", "));
}

std::string format_promises(const Violations& violations) {
  const std::vector<Promise> promises = {
      {"P1  No acknowledged call is lost or on the wrong engine", {"lost_calls", "wrong_engine_packets"}},
      {"P2  No packet reaches another call", {"misdelivered_packets"}},
      {"P3  Audio resumes within the deadline, without signaling",
       {"recovery_deadline_misses", "unaffected_stream_gaps", "signaling_messages"}},
      {"P4  One SSRC; sequence numbers and timestamps only advance",
       {"ssrc_changes", "sequence_violations", "timestamp_violations"}},
      {"P5  Older epochs are dropped; no call is refused needlessly", {"stale_epoch_packets", "unjustified_refusals"}},
      {"P6  No engine exceeds its capacity", {"capacity_overruns"}},
  };
  json::object remaining = json::value_from(violations).as_object();
  std::string text = fmt::format("\n{:<62}Verdict\n", "Promise");
  for (const Promise& promise : promises) {
    json::object counters;
    for (const std::string_view name : promise.counters) {
      counters[name] = remaining.at(name);
      remaining.erase(name);
    }
    text += format_promise(promise.title, counters);
  }
  return text + format_promise("    Requests are answered; payloads and digits arrive intact", remaining);
}

std::string format_faults(const std::vector<FaultReport>& faults) {
  if (faults.empty()) return {};
  static constexpr std::string_view kRow = "{:>8}  {:<40}{:>12}{:>10}{:>11}{:>14}\n";
  std::string text = "\n" + fmt::format(kRow, "Time", "Fault", "Worst gap", "Limit", "Streams", "Lost packets");
  for (const FaultReport& fault : faults) {
    text += fmt::format(kRow, fmt::format("{:.2f} s", fault.at_s), fault.action + " " + fault.target,
                        fmt::format("{:.1f} ms", fault.worst_gap_ms), fmt::format("{:.0f} ms", fault.max_recovery_ms),
                        format_count(fault.affected_streams), format_count(fault.lost_packets));
  }
  return text;
}

std::string format_figures(const Report& report, const ClusterStatistics& statistics) {
  const MediaReport& media = report.media;
  const SetupReport& setups = report.setups;
  return fmt::format(
             "\nCalls   {} at the peak, {} setups/s, {} refused; latency p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms\n",
             format_count(report.peak_calls), format_count(setups.acknowledged_per_s), format_count(setups.refused),
             setups.latency_ms.p50, setups.latency_ms.p99, setups.latency_ms.max) +
         fmt::format("Media   {} packets/s forwarded, loss {:.2g}; latency p50 {:.2f} ms, p99.9 {:.2f} ms\n",
                     format_count(media.forwarded_packets_per_s), media.loss_fraction, media.latency_ms.p50,
                     media.latency_ms.p999) +
         fmt::format(
             "Relay   {:.2f} cores, {:.0f} MiB; {} unplanned takeovers, {} unplanned re-pins, {:.0f} ms without a "
             "standby\n",
             statistics.relay_cpu_cores, statistics.relay_rss_mib, statistics.unplanned_takeovers,
             statistics.unplanned_repins, statistics.time_without_standby_ms);
}

std::string format_outcome(const Report& report) {
  std::string text = "\n";
  for (const ViolationExample& example : report.examples)
    text += fmt::format("{:>6.2f} s  {}: {}\n", example.at_s, example.counter, example.description);
  if (!report.load.generated) {
    text += fmt::format(
        "This machine could not generate the load: {:.2g} of the packets were skipped and {:.2g} of the setups were "
        "late; the longest stall was {:.0f} ms.\n",
        report.load.skipped_packet_fraction, report.load.late_setup_fraction, report.load.longest_sender_stall_ms);
  }
  if (report.passed) return text + "PASSED\n";
  return text +
         (report.get_exit_code() == to_underlying(ExitCode::insufficient_machine) ? "INCONCLUSIVE\n" : "FAILED\n");
}

}  // namespace

std::string format_summary(const Report& report, const ClusterStatistics& statistics) {
  return format_figures(report, statistics) + format_promises(report.violations) + format_faults(report.faults) +
         format_outcome(report);
}

std::string format_json_report(const Report& report, const ClusterStatistics& statistics) {
  json::object object = to_json(report);
  object["relay"] = {{"cpu_cores", statistics.relay_cpu_cores}, {"rss_mib", statistics.relay_rss_mib}};
  object["unplanned_takeovers"] = statistics.unplanned_takeovers;
  object["unplanned_repins"] = statistics.unplanned_repins;
  object["time_without_standby_ms"] = statistics.time_without_standby_ms;
  object["node_cpu_cores"] = json::value_from(statistics.node_cpu_cores);
  return json::serialize(object) + "\n";
}

}  // namespace pomona::lab
