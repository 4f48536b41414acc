// `up`, `fault` and `down`.
#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>

#include "lab/cli/commands.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/orchestrator/orchestrator.hpp"
#include "lab/scenario/reader.hpp"
#include "lab/segment/tap_port.hpp"

namespace pomona::lab {
namespace {

namespace json = boost::json;
using pomona::to_string;

constexpr Duration kCommandPollInterval = 5ms;
constexpr Duration kCommandTimeout = 30s;

Endpoint get_orchestrator_endpoint(const ClusterPlan& plan) { return {plan.settings.hosts.front(), kOrchestratorPort}; }

std::string format_cluster_description(const ClusterPlan& plan, const Monitor& monitor) {
  const auto describe_nodes = [&](NodeType type,
                                  const std::function<json::object(const NodePlan&)>& describe_details = {}) {
    json::array descriptions;
    for (const NodePlan* node : plan.list_nodes()) {
      if (node->type != type) continue;
      json::object description{{"name", node->name}, {"pid", monitor.get_processes().at(node->name).pid}};
      if (node->media_address != Ipv4Address{}) {
        description.insert(
            {{"media_address", to_string(node->media_address)}, {"mac_address", to_string(node->mac_address)}});
      }
      if (node->is_voter()) description["state_directory"] = plan.get_voter_state_directory(*node).string();
      const json::object details = describe_details ? describe_details(*node) : json::object{};
      description.insert(details.begin(), details.end());
      descriptions.push_back(std::move(description));
    }
    return descriptions;
  };
  const auto describe_relay = [](const NodePlan& node) -> json::object {
    return {{"api_url", make_url(static_cast<const RelayPlan&>(node).api_endpoint)}, {"group", node.groups.front()}};
  };
  return json::serialize(json::object{{"client_address", to_string(kClientAddress)},
                                      {"ng_address", to_string(plan.groups.front().ng_endpoint)},
                                      {"api_token", plan.settings.api_token},
                                      {"prompt_directory", plan.get_prompt_directory().string()},
                                      {"recording_directory", plan.get_recording_directory().string()},
                                      {"pid", ::getpid()},
                                      {"relays", describe_nodes(NodeType::relay, describe_relay)},
                                      {"witnesses", describe_nodes(NodeType::witness)},
                                      {"engines", describe_nodes(NodeType::engine)},
                                      {"segments", describe_nodes(NodeType::segment)},
                                      {"borders", describe_nodes(NodeType::border)}}) +
         "\n";
}

// Rewrites cluster.json if a PID differs from `written_pids`.
void update_cluster_description(const ClusterPlan& plan, const Monitor& monitor, std::vector<int>& written_pids) {
  std::vector<int> pids;
  for (const auto& [name, process] : monitor.get_processes()) pids.push_back(process.pid);
  if (std::exchange(written_pids, pids) == pids) return;
  write_private_file(plan.state_directory / "cluster.json", format_cluster_description(plan, monitor));
}

// Carries the background process's start-up result to `up`: one byte of exit code, then a message.
class StartupPipe {
 public:
  StartupPipe() { check_system_call(::pipe(descriptors_.data()), "create a pipe"); }

  void write_result(ExitCode exit_code, const std::string& message) {
    // The terminator is needed because the cleanup process keeps the pipe open.
    if (!std::exchange(is_written_, true))
      ::dprintf(descriptors_[1], "%c%s%c", to_underlying(exit_code), message.c_str(), '\0');
  }

  // Throws the error that the background process reports.
  void read_result() const {
    ::close(descriptors_[1]);
    ExitCode exit_code{};
    if (::read(descriptors_[0], &exit_code, 1) != 1)
      throw_error(ExitCode::failure, "the lab process died during start-up");
    std::string message;
    for (char character = 0; ::read(descriptors_[0], &character, 1) == 1 && character != '\0';) message += character;
    if (exit_code != ExitCode::success) throw LabError(exit_code, message);
  }

 private:
  std::array<int, 2> descriptors_{};
  bool is_written_ = false;
};

// A caller that captures the output of `up` waits until every holder of its pipes has closed them.
void redirect_standard_streams(const std::filesystem::path& output_path) {
  const int descriptor =
      check_system_call(::open(output_path.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0644), "open " + output_path.string());
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(descriptor, stream);
  ::close(descriptor);
}

ExitCode serve_lab(const LabOptions& options, StartupPipe& startup_pipe) {
  install_interrupt_handler();
  // Until start-up is complete, the end of `up`, as by Ctrl-C, stops the lab.
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  ::setsid();
  redirect_standard_streams("/dev/null");
  LocalCluster cluster(options, true);
  const ClusterPlan& plan = cluster.get_plan();
  redirect_standard_streams(get_log_path(plan.state_directory, "lab"));
  cluster.start_supervisor_thread();
  CommandServer server(get_orchestrator_endpoint(plan), plan.settings.cluster_secret);
  Orchestrator orchestrator(plan);
  orchestrator.start_traffic();
  // The TAP interface belongs to this process, so that it survives a restart of the segment.
  std::optional<TapPort> tap_port;
  if (!options.client_namespace.empty()) {
    if (options.network == NetworkType::segment)
      tap_port.emplace(plan.settings.client_interface_name, plan.groups.front().segment.endpoint);
    create_client_namespace(plan, options.client_namespace);
  }
  std::vector<int> written_pids;
  update_cluster_description(plan, orchestrator.get_monitor(), written_pids);
  ::prctl(PR_SET_PDEATHSIG, 0);
  startup_pipe.write_result(ExitCode::success, "");

  for (bool is_running = true; is_running;) {
    orchestrator.play_until(Clock::now() + kCommandPollInterval);
    update_cluster_description(plan, orchestrator.get_monitor(), written_pids);
    server.serve_request(0s, [&](Command command, std::string_view argument) {
      is_running = command != Command::shut_down;
      if (!is_running) return std::string();
      std::string description = orchestrator.inject_fault(decode_json<Fault>(argument));
      // The caller may read the new PIDs as soon as it has the response.
      update_cluster_description(plan, orchestrator.get_monitor(), written_pids);
      return description;
    });
  }
  return ExitCode::success;
}

bool is_lab_running(const std::filesystem::path& state_directory) {
  return !StateDirectoryLock(state_directory).try_lock();
}

}  // namespace

ExitCode start_lab(const LabOptions& options) {
  StartupPipe startup_pipe;
  if (check_system_call(::fork(), "fork") == 0) {
    return catch_errors([&] { return serve_lab(options, startup_pipe); },
                        [&](ExitCode exit_code, const std::string& message) {
                          fmt::print("{}\n", message);
                          startup_pipe.write_result(exit_code, message);
                        });
  }
  startup_pipe.read_result();
  fmt::print("The lab is up. {} describes it.\n",
             (std::filesystem::path(options.state_directory) / "cluster.json").string());
  return ExitCode::success;
}

ExitCode send_fault(const std::filesystem::path& state_directory, const Fault& fault) {
  const ClusterPlan plan = load_plan(state_directory);
  if (const auto error = find_fault_error(fault, plan.scenario))
    throw_error(ExitCode::bad_input, "{}: {}", error->key, error->message);
  if (plan.settings.has_direct_links && fault.is_link_fault())
    throw_error(ExitCode::bad_input, "action: {:?} needs a lab without --direct-links", to_string(fault.action));
  if (!is_lab_running(state_directory))
    throw_error(ExitCode::bad_input, "--state-dir: no lab is running in {:?}", state_directory.string());
  const auto result = LabClient(plan).call_command(get_orchestrator_endpoint(plan), Command::apply_fault,
                                                   encode_json(fault), kCommandTimeout);
  if (!result) throw LabError(ExitCode::failure, result.error());
  fmt::print("{}\n", *result);
  return ExitCode::success;
}

ExitCode stop_lab(const std::filesystem::path& state_directory) {
  const ClusterPlan plan = load_plan(state_directory);
  if (!is_lab_running(state_directory)) return ExitCode::success;
  LabClient client(plan);
  client.send_command(get_orchestrator_endpoint(plan), Command::shut_down);
  if (client.wait_until(Clock::now() + kCommandTimeout, [&] { return !is_lab_running(state_directory); }))
    return ExitCode::success;
  throw_error(ExitCode::failure, "the lab did not stop within {} s", to_seconds(kCommandTimeout));
}

}  // namespace pomona::lab
