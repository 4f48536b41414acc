#include "lab/orchestrator/fault_injector.hpp"

#include <algorithm>

#include "lab/cluster/errors.hpp"
#include "lab/cluster/node_commands.hpp"
#include "lab/orchestrator/network_rules.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kOperatorRetryInterval = 50ms;
constexpr Duration kOperatorTimeout = 5s;
constexpr Duration kMachinePollInterval = 5ms;
// A machine that does not answer for this long has suffered its external fault.
constexpr Duration kMinExternalSilence = 250ms;

bool is_active_on(const AppliedFault& applied, const NodePlan& node) {
  return applied.end_time == TimePoint::max() && !applied.fault.external &&
         std::ranges::find(applied.targets, &node) != applied.targets.end();
}

std::string describe_target(const FaultTarget& target, const std::vector<const NodePlan*>& nodes) {
  std::vector<std::string> names(nodes.size());
  std::ranges::transform(nodes, names.begin(), &NodePlan::name);
  return fmt::format("{} ({})", to_string(target), fmt::join(names, ", "));
}

ProcessAction select_restart_action(const Fault& fault) {
  if (fault.replace_disk) return ProcessAction::replace_disk;
  return fault.reboot ? ProcessAction::reboot : ProcessAction::restart;
}

}  // namespace

std::string describe_fault(const AppliedFault& applied) {
  const Fault& fault = applied.fault;
  std::string text = fmt::format("{}{} {}", fault.external ? "external " : "", to_string(fault.action),
                                 describe_target(fault.target, applied.targets));
  if (!applied.peers.empty())
    text += (fault.direction == LinkDirection::both ? " <-> " : " -> ") + describe_target(fault.peer, applied.peers);
  if (fault.duration_s > 0) text += fmt::format(" for {} s", fault.duration_s);
  return text;
}

FaultInjector::FaultInjector(const ClusterPlan& plan, LabClient& client, const Monitor& monitor, Handlers handlers)
    : plan_(plan),
      client_(client),
      monitor_(monitor),
      handlers_(std::move(handlers)),
      resolver_(plan, monitor),
      timer_(client.get_loop(), [this] { run_due_tasks(); }) {}

void FaultInjector::apply_faults(std::span<const Fault> faults) {
  using enum FaultAction;
  operator_error_.clear();
  const TimePoint now = Clock::now();
  for (AppliedFault& resolved : resolver_.resolve_faults(faults, stopped_nodes_)) {
    const std::size_t index = faults_.size();
    AppliedFault& applied = faults_.emplace_back(std::move(resolved));
    const Fault& fault = applied.fault;
    applied.start_time = now;
    if (fault.external) {
      external_faults_.push_back({index, now});
      watch_machine(external_faults_.size() - 1);
    } else if (fault.action == drain || fault.action == switchover) {
      if (fault.action == switchover) applied.end_time = now;
      send_operator_commands(applied);
    } else {
      update_fault(applied);
      if (fault.action == restart || (fault.action != kill && fault.duration_s > 0)) {
        schedule_task(now + from_seconds(fault.duration_s), [this, index] { end_fault(index); });
      }
    }
  }
  for (const AppliedFault& applied : std::span(faults_).last(faults.size()))
    handlers_.report_event(describe_fault(applied));
}

void FaultInjector::end_fault(std::size_t fault_index) {
  AppliedFault& applied = faults_[fault_index];
  if (applied.end_time != TimePoint::max()) return;
  applied.end_time = Clock::now();
  if (applied.fault.action == FaultAction::restart) {
    for (const NodePlan* node : applied.targets) restart_node(*node, select_restart_action(applied.fault));
  } else {
    update_fault(applied);
  }
  handlers_.report_event("end of " + describe_fault(applied));
}

// Faults overlap, so each update derives a node's or the network's whole state from the active faults.
void FaultInjector::update_fault(const AppliedFault& applied) {
  if (is_network_fault(applied.fault.action)) return update_network();
  for (const NodePlan* node : applied.targets) {
    if (applied.fault.action == FaultAction::stall_media) {
      update_media_stall(*node);
    } else if (applied.fault.action == FaultAction::starve) {
      update_starvation(*node);
    } else {
      update_process(*node);
    }
  }
}

void FaultInjector::restart_node(const NodePlan& node, ProcessAction action) {
  for (AppliedFault& applied : faults_) {
    // These were faults of the previous process.
    if (is_active_on(applied, node) && applied.targets.size() == 1 && !is_network_fault(applied.fault.action))
      applied.end_time = Clock::now();
  }
  stopped_nodes_.erase(&node);
  const std::string request = encode_json(ProcessRequest{node.name, action});
  ++pending_command_count_;
  // Until the supervisor answers, the previous process could still take the commands for the new one.
  client_.send_command(client_.get_supervisor(node.host_index), Command::control_process, request,
                       [this, &node](const std::string&) {
                         --pending_command_count_;
                         handlers_.handle_restart(node);
                         if (node.type == NodeType::segment) update_network();
                       });
}

void FaultInjector::update_process(const NodePlan& node) {
  if (has_active_fault(node, FaultAction::kill) || has_active_fault(node, FaultAction::restart) ||
      has_active_fault(node, FaultAction::pause)) {
    stopped_nodes_.insert(&node);
    control_process(node, ProcessAction::stop);
    return;
  }
  stopped_nodes_.erase(&node);
  control_process(node, ProcessAction::resume);
  if (has_active_fault(node, FaultAction::stall_media)) update_media_stall(node);
}

void FaultInjector::update_media_stall(const NodePlan& engine) {
  const bool is_stalled = has_active_fault(engine, FaultAction::stall_media);
  if (serves_lab_commands(plan_, engine))
    return send_node_command(engine, Command::set_media_stalled, encode_json(is_stalled));
  if (!is_stopped(engine))
    control_process(engine, is_stalled ? ProcessAction::stop_media : ProcessAction::resume_media);
}

void FaultInjector::update_starvation(const NodePlan& relay) {
  ProcessRequest request{relay.name, ProcessAction::throttle_control};
  for (const AppliedFault& applied : faults_) {
    if (applied.fault.action == FaultAction::starve && is_active_on(applied, relay)) {
      request.period_ms = applied.fault.period_ms;
    }
  }
  send_command(client_.get_supervisor(relay.host_index), Command::control_process, encode_json(request));
}

void FaultInjector::update_network() {
  const NetworkRules rules = make_network_rules(plan_, faults_);
  for (const GroupPlan& group : plan_.groups) {
    send_node_command(group.segment, Command::set_link_rules, encode_json(rules.link_rules[group.segment.index]));
  }
  const std::string proxy_rules = encode_json(rules.proxy_rules);
  for (std::uint32_t host_index = 0; host_index < plan_.settings.hosts.size(); ++host_index) {
    send_command(client_.get_supervisor(host_index), Command::set_proxy_rules, proxy_rules);
  }
}

void FaultInjector::send_operator_commands(const AppliedFault& applied) {
  const NodePlan& target = *applied.targets.front();
  std::string path = "/v1/switchover";
  if (target.type == NodeType::engine) {
    path = fmt::format("/v1/engines/{}/drain", target.name);
  } else if (applied.fault.target.type != TargetType::active) {
    path += "?to=" + monitor_.get_relay_status(applied.fault.group, target.index % plan_.scenario.cluster.relays).name;
  }
  for (const std::uint32_t group : target.groups) {
    ++pending_command_count_;
    send_operator_command(group, path, applied.start_time + kOperatorTimeout);
  }
}

void FaultInjector::send_operator_command(std::uint32_t group, const std::string& path, TimePoint deadline) {
  const RelayPlan& active = plan_.groups[group].relays[monitor_.get_view(group).active];
  client_.send_relay_request(
      active, {.method = "POST", .target = path}, [=, this](const Result<net::HttpResponse>& response) {
        // A request without a response may have been executed, and a second switchover would undo the first.
        const bool can_retry = response ? response->status == 307 || response->status == 503 : path.ends_with("/drain");
        if (can_retry && Clock::now() < deadline) {
          return schedule_task(Clock::now() + kOperatorRetryInterval,
                               [=, this] { send_operator_command(group, path, deadline); });
        }
        --pending_command_count_;
        if (response && response->status < 300) return;
        // An engine whose share for the group is 0 is not in its table.
        if (response && response->status == 404 && path.ends_with("/drain") && plan_.groups.size() > 1) return;
        const std::string message =
            fmt::format("POST {} failed: {}", path, response ? response->body : response.error());
        // Another fault can make the command impossible. Without one, the fault must not pass as applied.
        const bool has_other_fault = std::ranges::any_of(faults_, [&](const AppliedFault& other) {
          return other.fault.action < FaultAction::drain && other.end_time > deadline - kOperatorTimeout;
        });
        operator_error_ = message;
        if (has_other_fault || plan_.settings.is_interactive) return handlers_.report_event(message);
        client_.fail_run(message);
      });
}

void FaultInjector::watch_machine(std::size_t external_index) {
  const NodePlan& node = *faults_[external_faults_[external_index].fault_index].targets.front();
  const TimePoint send_time = Clock::now();
  client_.send_command(client_.get_supervisor(node.host_index), Command::get_time, {}, [=, this](const std::string&) {
    if (!is_injecting_) return;
    const TimePoint now = Clock::now();
    ExternalFault& external = external_faults_[external_index];
    if (now - send_time < kMinExternalSilence) {
      external.last_answer_time = send_time;
      return schedule_task(now + kMachinePollInterval, [=, this] { watch_machine(external_index); });
    }
    AppliedFault& applied = faults_[external.fault_index];
    applied.start_time = external.last_answer_time;
    applied.end_time = now;
    for (const NodePlan* target : applied.targets) {
      if (applied.fault.action == FaultAction::restart) handlers_.handle_restart(*target);
    }
    handlers_.report_event("end of " + describe_fault(applied));
  });
}

void FaultInjector::stop_injection() {
  is_injecting_ = false;
  for (const ExternalFault& external : external_faults_) {
    AppliedFault& applied = faults_[external.fault_index];
    if (applied.end_time != TimePoint::max()) continue;
    if (Clock::now() - external.last_answer_time < kMinExternalSilence) {
      throw_error(ExitCode::failure, "{} did not occur: the machine answered until the end of the run",
                  describe_fault(applied));
    }
    applied.start_time = external.last_answer_time;
    stopped_nodes_.insert(applied.targets.begin(), applied.targets.end());
  }
}

bool FaultInjector::has_active_fault(const NodePlan& node, FaultAction action) const {
  return std::ranges::any_of(faults_, [&](const AppliedFault& applied) {
    return applied.fault.action == action && is_active_on(applied, node);
  });
}

void FaultInjector::control_process(const NodePlan& node, ProcessAction action) {
  send_command(client_.get_supervisor(node.host_index), Command::control_process,
               encode_json(ProcessRequest{node.name, action}));
}

void FaultInjector::send_command(Endpoint server, Command command, const std::string& argument) {
  ++pending_command_count_;
  client_.send_command(server, command, argument, [this](const std::string&) { --pending_command_count_; });
}

void FaultInjector::send_node_command(const NodePlan& node, Command command, const std::string& argument) {
  // A stopped node executes the command when it resumes, and is_idle() does not wait for that.
  if (is_stopped(node)) return client_.send_command(node.control_endpoint, command, argument);
  send_command(node.control_endpoint, command, argument);
}

void FaultInjector::schedule_task(TimePoint time, std::function<void()> task) {
  tasks_.emplace(time, std::move(task));
  timer_.schedule_at(tasks_.begin()->first);
}

void FaultInjector::run_due_tasks() {
  if (!is_injecting_) return;
  while (!tasks_.empty() && tasks_.begin()->first <= Clock::now()) tasks_.extract(tasks_.begin()).mapped()();
  if (!tasks_.empty()) timer_.schedule_at(tasks_.begin()->first);
}

}  // namespace pomona::lab
