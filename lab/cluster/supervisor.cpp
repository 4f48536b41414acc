#include "lab/cluster/supervisor.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "lab/channel/file_delta.hpp"
#include "lab/cluster/control_links.hpp"
#include "lab/cluster/node_commands.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/state_directory.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kOrchestratorTimeout = 120s;
constexpr std::size_t kRecordPartSize = 1 << 20;

std::vector<std::string> list_file_names(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) names.push_back(entry.path().filename());
  return names;
}

std::string read_file_part(const std::filesystem::path& directory, const RecordRequest& request, std::size_t max_size) {
  std::ifstream file(directory / std::filesystem::path(request.file_name).filename(), std::ios::binary | std::ios::ate);
  if (!file) throw_error(ExitCode::failure, "cannot read the record file {:?}", request.file_name);
  std::string part(std::min<std::size_t>(max_size, file.tellg()), '\0');
  part.resize(file.seekg(request.offset).read(part.data(), std::ssize(part)).gcount());
  return part;
}

}  // namespace

void Supervisor::SupervisedNode::restart_processes() {
  processes.clear();
  for (const CommandLine& command_line : command_lines) processes.emplace_back(command_line, log_path);
}

void Supervisor::SupervisedNode::reboot_node() {
  processes.clear();
  std::filesystem::remove_all(runtime_directory);
  std::filesystem::create_directories(runtime_directory);
  if (!state_directory.empty()) std::filesystem::create_directories(state_directory);
  restart_processes();
}

void Supervisor::SupervisedNode::replace_disk() {
  processes.clear();
  std::filesystem::remove_all(state_directory);
  reboot_node();
}

void Supervisor::SupervisedNode::send_signal(int signal) const {
  for (const ChildProcess& process : processes) process.send_signal(signal);
}

Supervisor::Supervisor(const ClusterPlan& plan, std::uint32_t host_index, FaultProxy& proxy)
    : record_directory_(plan.get_record_directory()),
      proxy_(proxy),
      server_({plan.settings.hosts[host_index], kSupervisorPort}, plan.settings.cluster_secret) {
  for (auto& [link_host_index, link] : list_proxied_links(plan)) {
    link.listen_endpoint = plan.proxy_routes.at({link.source, link.destination_endpoint});
    if (link_host_index == host_index) proxy_.add_link(link);
  }
  proxy_.start_thread();

  for (const NodePlan* node : plan.list_nodes()) {
    if (node->host_index != host_index) continue;
    SupervisedNode& supervised = nodes_[node->name];
    supervised.command_lines = prepare_node(plan, *node);
    supervised.log_path = get_log_path(plan.state_directory, node->name);
    std::filesystem::remove(supervised.log_path);
    supervised.runtime_directory = plan.get_runtime_directory(*node);
    if (node->is_voter()) supervised.state_directory = plan.get_voter_state_directory(*node);
    supervised.reboot_node();
  }
}

Supervisor::~Supervisor() {
  // All stop before any exits, so that the logs do not end with a failover caused by the shutdown.
  signal_nodes(SIGSTOP);
  signal_nodes(SIGKILL);
}

void Supervisor::signal_nodes(int signal) const {
  for (const auto& [name, node] : nodes_) node.send_signal(signal);
}

void Supervisor::serve_command(Duration timeout) {
  server_.serve_request(timeout, std::bind_front(&Supervisor::execute_command, this));
}

ExitCode Supervisor::serve_until_shutdown() {
  while (!exit_code_) {
    serve_command(100ms);
    check_interrupt();
    if (Clock::now() > last_command_time_ + kOrchestratorTimeout) {
      throw_error(ExitCode::failure, "no command from the first host for {} s", to_seconds(kOrchestratorTimeout));
    }
  }
  return *exit_code_;
}

std::string Supervisor::execute_command(Command command, std::string_view argument) {
  last_command_time_ = Clock::now();
  switch (command) {
    case Command::get_time:
      return encode_time(Clock::now());
    case Command::get_processes:
      return encode_json(list_processes());
    case Command::list_record_files:
      return encode_json(list_file_names(record_directory_));
    case Command::read_record_file:
      return read_file_part(record_directory_, decode_json<RecordRequest>(argument), kRecordPartSize);
    case Command::read_record_delta: {
      const auto request = decode_json<RecordRequest>(argument);
      // A request sent again after a reboot names a file that was lost with the machine. No delta is empty.
      if (!record_copies_.contains(request.file_name) &&
          std::ranges::count(list_file_names(record_directory_), request.file_name) == 0) {
        return {};
      }
      return make_file_delta(read_file_part(record_directory_, request, std::string::npos),
                             record_copies_[request.file_name]);
    }
    case Command::stop_processes:
      signal_nodes(SIGSTOP);
      break;
    case Command::control_process:
      control_process(decode_json<ProcessRequest>(argument));
      break;
    case Command::set_proxy_rules:
      proxy_.set_rules(decode_json<std::vector<ProxyRule>>(argument));
      break;
    case Command::shut_down:
      exit_code_ = static_cast<ExitCode>(decode_json<std::int64_t>(argument));
      break;
    default:
      throw std::invalid_argument(fmt::format("a supervisor does not serve command {}", to_underlying(command)));
  }
  return {};
}

void Supervisor::control_process(const ProcessRequest& request) {
  SupervisedNode& node = nodes_.at(request.node_name);
  switch (request.action) {
    // A stopped process keeps its sockets, so its peers get no reset and no ICMP error.
    case ProcessAction::stop:
      return node.send_signal(SIGSTOP);
    case ProcessAction::resume:
      return node.send_signal(SIGCONT);
    case ProcessAction::restart:
      return node.restart_processes();
    case ProcessAction::reboot:
      return node.reboot_node();
    case ProcessAction::replace_disk:
      return node.replace_disk();
    case ProcessAction::stop_media:
      return node.processes.back().send_signal(SIGSTOP);
    case ProcessAction::resume_media:
      return node.processes.back().send_signal(SIGCONT);
    case ProcessAction::throttle_control:
      node.control_throttle.reset();
      if (request.period_ms == 0) return;
      node.control_throttle.emplace(node.processes.back().get_pid(), "control", from_milliseconds(request.period_ms));
  }
}

std::vector<ProcessStatus> Supervisor::list_processes() {
  std::vector<ProcessStatus> statuses;
  for (auto& [name, node] : nodes_) {
    ProcessStatus& status =
        statuses.emplace_back(ProcessStatus{.node_name = name, .pid = node.processes.back().get_pid()});
    for (ChildProcess& process : node.processes) {
      if (const std::optional<int> code = process.poll_exit_code()) {
        status.exit_report = fmt::format("{} exited unexpectedly with status {}. The end of its log:\n{}", name, *code,
                                         read_log_tail(node.log_path));
        continue;
      }
      status.cpu_time_s += process.read_cpu_time_s();
      status.peak_rss_mib += process.read_peak_rss_mib();
    }
  }
  return statuses;
}

}  // namespace pomona::lab
