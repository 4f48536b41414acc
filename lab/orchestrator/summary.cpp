#include "lab/orchestrator/summary.hpp"

#include <absl/strings/str_replace.h>

#include <boost/json.hpp>

#include "lab/cluster/errors.hpp"
#include "lab/orchestrator/progress_display.hpp"
#include "lab/orchestrator/report_page.hpp"

namespace pomona::lab {
namespace {

namespace json = boost::json;

struct PromiseVerdict {
  std::string_view name;
  std::string_view statement;
  // The members of Violations that belong to this promise and are not zero.
  json::object violations;
};
BOOST_DESCRIBE_STRUCT(PromiseVerdict, (), (name, statement, violations))

std::vector<PromiseVerdict> judge_promises(const Violations& violations) {
  const json::value counters = json::value_from(violations);
  json::object remaining;
  for (const auto& [name, count] : counters.as_object()) {
    if (count != 0) remaining[name] = count;
  }
  const auto take_counters = [&](std::initializer_list<std::string_view> names) {
    json::object taken;
    for (const std::string_view name : names) {
      if (remaining.erase(name) > 0) taken[name] = counters.at(name);
    }
    return taken;
  };
  return {
      {"P1", "No acknowledged call is lost or on the wrong engine",
       take_counters({"lost_calls", "wrong_engine_packets"})},
      {"P2", "No packet reaches another call", take_counters({"misdelivered_packets"})},
      {"P3", "Audio resumes within the deadline, without signaling",
       take_counters({"recovery_deadline_misses", "unaffected_stream_gaps", "excess_loss", "signaling_messages"})},
      {"P4", "One SSRC; sequence numbers and timestamps only advance",
       take_counters({"ssrc_changes", "sequence_violations", "timestamp_violations"})},
      {"P5", "Older epochs are dropped; no call is refused needlessly",
       take_counters({"stale_epoch_packets", "unjustified_refusals", "late_standbys"})},
      {"P6", "No engine exceeds its capacity", take_counters({"capacity_overruns"})},
      {"", "Requests are answered; payloads and digits arrive intact", remaining},
  };
}

std::string_view get_outcome_name(const Report& report) {
  if (report.passed) return "PASSED";
  return report.get_exit_code() == to_underlying(ExitCode::insufficient_machine) ? "INCONCLUSIVE" : "FAILED";
}

std::string format_promises(const Violations& violations) {
  std::string text = fmt::format("\n{:<62}Verdict\n", "Promise");
  for (const PromiseVerdict& promise : judge_promises(violations)) {
    std::vector<std::string> counts;
    for (const auto& [name, count] : promise.violations) {
      counts.push_back(fmt::format("{} = {}", std::string_view(name), format_count(count.to_number<double>())));
    }
    text += fmt::format("{:<4}{:<58}{}{}\n", promise.name, promise.statement,
                        counts.empty() ? "held" : "VIOLATED: ", fmt::join(counts, ", "));
  }
  return text;
}

std::string format_faults(const std::vector<FaultReport>& faults) {
  if (faults.empty()) return {};
  static constexpr std::string_view kRow = "{:>8}  {:<40}{:>12}{:>10}{:>11}{:>14}{:>6}{:>9}{}\n";
  std::string text =
      "\n" + fmt::format(kRow, "Time", "Fault", "Worst gap", "Limit", "Streams", "Lost packets", "Step", "Lead", "");
  for (const FaultReport& fault : faults) {
    text +=
        fmt::format(kRow, fmt::format("{:.2f} s", fault.at_s), fault.action + " " + fault.target,
                    fmt::format("{:.1f} ms", fault.worst_gap_ms), fmt::format("{:.0f} ms", fault.max_recovery_ms),
                    format_count(fault.affected_streams), format_count(fault.lost_packets), fault.largest_sequence_step,
                    fmt::format("{:.0f} ms", fault.largest_timestamp_lead_ms), fault.shared_streams > 0 ? " *" : "");
  }
  if (std::ranges::none_of(faults, &FaultReport::shared_streams)) return text;
  return text +
         "* Shares streams with an overlapping fault. The latest deadline applies to them, and a gap is\n"
         "  listed under the faults whose limit allows it.\n";
}

std::string format_figures(const Report& report, const ClusterStatistics& statistics) {
  const MediaReport& media = report.media;
  const SetupReport& setups = report.setups;
  return fmt::format(
             "\nCalls   {} at the peak, {} setups/s, {} refused; latency p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms\n",
             format_count(report.peak_calls), format_count(setups.acknowledged_per_s), format_count(setups.refused),
             setups.latency_ms.p50, setups.latency_ms.p99, setups.latency_ms.max) +
         fmt::format("Media   {} packets/s forwarded over {}, loss {:.2g}; latency p50 {:.2f} ms, p99.9 {:.2f} ms\n",
                     format_count(media.forwarded_packets_per_s), statistics.transport, media.loss_fraction,
                     media.latency_ms.p50, media.latency_ms.p999) +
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
  return fmt::format("{}{}\n", text, get_outcome_name(report));
}

json::object make_json_report(const Report& report, const ClusterStatistics& statistics) {
  json::object object = to_json(report);
  object["transport"] = statistics.transport;
  object["scale"] = statistics.scale;
  object["relay"] = {{"cpu_cores", statistics.relay_cpu_cores}, {"rss_mib", statistics.relay_rss_mib}};
  object["engines"] = {{"cpu_cores", statistics.engine_cpu_cores}};
  object["unplanned_takeovers"] = statistics.unplanned_takeovers;
  object["unplanned_repins"] = statistics.unplanned_repins;
  object["time_without_standby_ms"] = statistics.time_without_standby_ms;
  object["node_cpu_cores"] = json::value_from(statistics.node_cpu_cores);
  object["outcome"] = get_outcome_name(report);
  object["promises"] = json::value_from(judge_promises(report.violations));
  return object;
}

}  // namespace

std::string format_summary(const Report& report, const ClusterStatistics& statistics) {
  return format_figures(report, statistics) + format_promises(report.violations) + format_faults(report.faults) +
         format_outcome(report);
}

std::string format_json_report(const Report& report, const ClusterStatistics& statistics) {
  return json::serialize(make_json_report(report, statistics)) + "\n";
}

std::string format_html_report(std::string_view title, std::string_view description, const Report& report,
                               const ClusterStatistics& statistics) {
  const json::object data{
      {"title", title}, {"description", description}, {"report", make_json_report(report, statistics)}};
  // No string may close the script element that holds the data.
  const std::string escaped_data = absl::StrReplaceAll(json::serialize(data), {{"<", R"(\u003c)"}});
  return absl::StrReplaceAll(kReportPageHtml, {{"REPORT_DATA", escaped_data}});
}

}  // namespace pomona::lab
