#include <cstring>
#include <fstream>

#include "common/cpus.hpp"
#include "lab/cli/commands.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/orchestrator/orchestrator.hpp"
#include "lab/orchestrator/summary.hpp"
#include "lab/scenario/reader.hpp"
#include "lab/verdict/judge.hpp"

namespace pomona::lab {
namespace {

// Fails before the run rather than after it, and leaves an earlier report intact.
void check_writable(std::string_view option, const std::string& report_path) {
  if (report_path.empty()) return;
  const bool existed = std::filesystem::exists(report_path);
  if (!std::ofstream(report_path, std::ios::app))
    throw_error(ExitCode::bad_input, "{}: cannot write {:?}: {}", option, report_path, std::strerror(errno));
  if (!existed) std::filesystem::remove(report_path);
}

void write_report(const std::string& report_path, const std::string& text) {
  if (!report_path.empty() && !(std::ofstream(report_path) << text << std::flush))
    throw_error(ExitCode::failure, "cannot write the report {:?}: {}", report_path, std::strerror(errno));
}

std::string describe_run(const ClusterPlan& plan) {
  const Scenario& scenario = plan.scenario;
  return fmt::format("{} calls and {} setups/s for {} s, seed {}. Relays: {}, witnesses: {}, engines: {}, SBCs: {}.",
                     format_count(scenario.traffic.calls), format_count(scenario.traffic.setups_per_s),
                     scenario.duration_s, scenario.seed, scenario.cluster.groups * scenario.cluster.relays,
                     scenario.cluster.groups * scenario.cluster.witnesses, plan.engines.size(),
                     scenario.cluster.border_controllers);
}

ExitCode judge_result(const LabOptions& options, const ClusterPlan& plan, const RunResult& result,
                      const ReportPaths& report_paths) {
  const Report report = judge_run(plan, result.log);
  fmt::print("{}", format_summary(report, result.statistics));
  const std::string title = std::filesystem::path(options.scenario_path).filename();
  write_report(report_paths.json, format_json_report(report, result.statistics));
  write_report(report_paths.html,
               format_html_report(title.empty() ? "demo" : title, describe_run(plan), report, result.statistics));
  return static_cast<ExitCode>(report.get_exit_code());
}

}  // namespace

ExitCode catch_errors(const std::function<ExitCode()>& command,
                      const std::function<void(ExitCode, const std::string&)>& report_error) {
  try {
    return command();
  } catch (const std::exception& error) {
    const auto* lab_error = dynamic_cast<const LabError*>(&error);
    const ExitCode exit_code = lab_error != nullptr ? lab_error->exit_code : ExitCode::failure;
    report_error(exit_code, error.what());
    return exit_code;
  }
}

ExitCode run_scenario(const LabOptions& options, const ReportPaths& report_paths) {
  if (options.host_index == 0) {
    check_writable("--report", report_paths.json);
    check_writable("--html", report_paths.html);
  }
  install_interrupt_handler();
  LocalCluster cluster(options, false);
  if (options.host_index != 0) return cluster.get_supervisor().serve_until_shutdown();

  fmt::print("{}\n\n", describe_run(cluster.get_plan()));
  cluster.start_supervisor_thread();
  Orchestrator orchestrator(cluster.get_plan());
  const ExitCode exit_code = catch_errors(
      [&] {
        orchestrator.start_traffic(options.start_time);
        return judge_result(options, cluster.get_plan(), orchestrator.finish_run(), report_paths);
      },
      [&](ExitCode code, const std::string& message) {
        orchestrator.shut_down_hosts(code);
        throw LabError(code, message);
      });
  orchestrator.shut_down_hosts(exit_code);
  return exit_code;
}

ExitCode print_plan(const LabOptions& options) {
  LabSettings settings{.network = options.network, .hosts = options.hosts, .core_count = count_cores()};
  if (settings.hosts.empty()) settings.hosts = {parse_ipv4_address("127.0.0.1").value()};
  const ClusterPlan plan = require_valid(
      make_plan(require_valid(parse_scenario(options.scenario_text, options.scenario_path)), settings, {}));
  static constexpr std::string_view kRow = "{:<12}{:<12}{:<9}{:<17}{}\n";
  fmt::print(kRow, "NODE", "HOST_INDEX", "THREADS", "MEDIA_ADDRESS", "API_PORT");
  for (const NodePlan* node : plan.list_nodes()) {
    fmt::print(
        kRow, node->name, node->host_index, node->thread_count,
        node->media_address == Ipv4Address{} ? "-" : pomona::to_string(node->media_address),
        node->type == NodeType::relay ? std::to_string(static_cast<const RelayPlan*>(node)->api_endpoint.port) : "-");
  }
  return ExitCode::success;
}

}  // namespace pomona::lab
