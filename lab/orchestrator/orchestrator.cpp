#include "lab/orchestrator/orchestrator.hpp"

#include <algorithm>
#include <numeric>

#include "lab/cluster/node_commands.hpp"
#include "lab/orchestrator/engine_files.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kHostTimeout = 90s;
constexpr Duration kReadinessTimeout = 30s;
constexpr Duration kSetupStallTimeout = 15s;
constexpr Duration kMaxProgressAge = 2s;
constexpr Duration kRequestDrainTimeout = 10s;
constexpr Duration kCommandTimeout = 10s;
// Time for every node to learn t = 0 before it passes.
constexpr Duration kStartDelay = 300ms;
// Time for packets that were sent just before the end of the run to arrive.
constexpr Duration kMediaDrainTime = 300ms;
// Roles are polled this long before a fault resolves them.
constexpr Duration kRolePollLead = 10ms;
constexpr int kClockSampleCount = 32;

bool is_machine_loss(const Fault& fault) {
  return fault.external && (fault.action == FaultAction::kill || fault.action == FaultAction::restart);
}

// What a lost machine did after the last copy of its records is unknown, so its fault counts from that copy.
void backdate_machine_losses(RunLog& log) {
  for (AppliedFault& applied : log.faults) {
    if (!is_machine_loss(applied.fault)) continue;
    const TimePoint declaration_time = log.start_time + from_seconds(applied.fault.at_s);
    for (const NodeRecords& file : log.records) {
      if (file.node == applied.targets.front() && file.collection_time >= declaration_time) {
        applied.start_time = std::min(applied.start_time, file.collection_time);
      }
    }
  }
}

}  // namespace

Orchestrator::Orchestrator(const ClusterPlan& plan)
    : plan_(plan),
      client_(plan),
      monitor_(plan, client_),
      display_(plan, client_, monitor_),
      injector_(plan, client_, monitor_,
                {.handle_restart = std::bind_front(&Orchestrator::initialize_restarted_node, this),
                 .report_event = [this](const std::string& text) { display_.print_event(">>> " + text); }}),
      collector_(plan, client_),
      clock_samples_(plan.settings.hosts.size()),
      fault_order_(plan.scenario.faults.size()) {
  // The first machine's clock is the lab clock.
  clock_samples_.front().round_trip_time = 0s;
  std::iota(fault_order_.begin(), fault_order_.end(), 0);
  std::ranges::stable_sort(fault_order_, {}, [&](std::size_t index) { return plan.scenario.faults[index].at_s; });
}

void Orchestrator::start_traffic(std::optional<TimePoint> start_time) {
  wait_for_hosts();
  wait_for_readiness();
  establish_calls();
  wait_for_readiness();

  const TimePoint earliest_start_time = Clock::now() + kStartDelay;
  start_time_ = start_time.value_or(earliest_start_time);
  if (start_time_ < earliest_start_time) {
    throw_error(ExitCode::insufficient_machine, "--start-at: the calls were established {:.1f} s too late",
                to_seconds(earliest_start_time - start_time_));
  }
  display_.set_start_time(start_time_);
  send_to_nodes(Command::start_measurement, encode_time(start_time_));
  client_.sleep_until(start_time_);
  monitor_.start_measurement();
  if (plan_.settings.is_interactive) display_.stop_updates();
}

void Orchestrator::wait_for_hosts() {
  const auto missing_hosts = std::make_shared<std::set<std::uint32_t>>();
  for (std::uint32_t host_index = 1; host_index < plan_.settings.hosts.size(); ++host_index) {
    missing_hosts->insert(host_index);
    measure_clock_offset(host_index, kClockSampleCount, [=, this] {
      missing_hosts->erase(host_index);
      for (const NodePlan* node : plan_.list_nodes()) {
        if (node->host_index == host_index) send_clock_offset(*node);
      }
    });
  }
  if (client_.wait_until(Clock::now() + kHostTimeout, [&] { return missing_hosts->empty(); })) return;
  throw_error(ExitCode::failure, "--hosts: no lab with the same scenario, options and secret answers at host index {}",
              fmt::join(*missing_hosts, ", "));
}

void Orchestrator::measure_clock_offset(std::uint32_t host_index, int sample_count,
                                        const std::function<void()>& handle_completion) {
  if (sample_count == 0) return handle_completion();
  const TimePoint send_time = Clock::now();
  client_.send_command(client_.get_supervisor(host_index), Command::get_time, {}, [=, this](const std::string& result) {
    const Duration round_trip_time = Clock::now() - send_time;
    ClockSample& best = clock_samples_[host_index];
    if (round_trip_time < best.round_trip_time)
      best = {round_trip_time, send_time + round_trip_time / 2 - decode_time(result)};
    measure_clock_offset(host_index, sample_count - 1, handle_completion);
  });
}

void Orchestrator::send_clock_offset(const NodePlan& node) {
  if (!serves_lab_commands(plan_, node)) return;
  client_.send_command(node.control_endpoint, Command::set_clock_offset,
                       encode_json<std::int64_t>(clock_samples_[node.host_index].offset.count()));
}

void Orchestrator::initialize_restarted_node(const NodePlan& node) {
  if (!serves_lab_commands(plan_, node)) return;
  // Another machine may have rebooted, which resets its monotonic clock.
  if (node.host_index != 0) clock_samples_[node.host_index].round_trip_time = Duration::max();
  measure_clock_offset(node.host_index, node.host_index == 0 ? 0 : kClockSampleCount, [this, &node] {
    send_clock_offset(node);
    client_.send_command(node.control_endpoint, Command::start_measurement, encode_time(start_time_));
  });
}

void Orchestrator::wait_for_readiness() {
  Result<> readiness;
  if (client_.wait_until(Clock::now() + kReadinessTimeout,
                         [&] { return (readiness = monitor_.check_readiness()).has_value(); }))
    return;
  throw_error(ExitCode::failure, "the cluster is not ready after {} s: {}", to_seconds(kReadinessTimeout),
              readiness.error());
}

void Orchestrator::establish_calls() {
  send_to_nodes(Command::establish_calls, {});
  const std::vector<Progress>& borders = monitor_.get_border_progress();
  std::uint64_t previous_count = 0;
  while (!client_.wait_until(Clock::now() + kSetupStallTimeout,
                             [&] { return std::ranges::all_of(borders, &Progress::is_established); })) {
    std::uint64_t count = 0;
    std::uint64_t refused_count = 0;
    for (const Progress& progress : borders) {
      count += progress.acknowledged_setup_count;
      refused_count += progress.refused_setup_count;
    }
    if (std::exchange(previous_count, count) != count) continue;
    if (const Duration age = monitor_.get_border_progress_age(); age > kMaxProgressAge) {
      throw_error(
          ExitCode::insufficient_machine,
          "an SBC has not answered the lab for {:.1f} s during start-up: a machine is overloaded or unreachable",
          to_seconds(age));
    }
    throw_error(ExitCode::failure, "only {} of {} initial calls were established, and {} were refused{}", count,
                plan_.scenario.traffic.calls, refused_count,
                refused_count > 0 ? "; check cluster.engine_capacity" : "");
  }
}

void Orchestrator::refresh_roles(TimePoint deadline) {
  client_.sleep_until(deadline - kRolePollLead);
  monitor_.poll_relays();
  client_.sleep_until(deadline);
}

void Orchestrator::play_until(TimePoint deadline) {
  const auto get_next_fault = [&] {
    return next_fault_position_ < fault_order_.size() ? &plan_.scenario.faults[fault_order_[next_fault_position_]]
                                                      : nullptr;
  };
  while (const Fault* first = get_next_fault()) {
    const TimePoint due_time = start_time_ + from_seconds(first->at_s);
    if (due_time > deadline) break;
    std::vector<Fault> faults;
    for (; get_next_fault() != nullptr && get_next_fault()->at_s == first->at_s; ++next_fault_position_)
      faults.push_back(*get_next_fault());
    refresh_roles(due_time);
    // On a busy kernel, nftables can take most of a second to apply an earlier fault, which the segment must finish
    // first.
    if (std::ranges::any_of(faults, [](const Fault& fault) { return fault.target.type == TargetType::segment; }))
      client_.wait_until(due_time + kCommandTimeout, [&] { return injector_.is_idle(); });
    injector_.apply_faults(faults);
    for (const AppliedFault& applied : std::span(injector_.get_faults()).last(faults.size())) {
      if (is_machine_loss(applied.fault)) collector_.mirror_files(applied.targets.front()->host_index);
    }
  }
  client_.sleep_until(deadline);
}

std::string Orchestrator::inject_fault(const Fault& fault) {
  refresh_roles(Clock::now() + kRolePollLead);
  injector_.apply_faults({&fault, 1});
  std::string description = describe_fault(injector_.get_faults().back());
  if (!client_.wait_until(Clock::now() + kCommandTimeout, [&] { return injector_.is_idle(); })) {
    throw_error(ExitCode::failure, "{}: a node did not confirm it within {} s", description,
                to_seconds(kCommandTimeout));
  }
  if (!injector_.get_operator_error().empty()) throw LabError(ExitCode::failure, injector_.get_operator_error());
  monitor_.refresh_processes();
  return description;
}

RunResult Orchestrator::finish_run() {
  const TimePoint end_time = start_time_ + from_seconds(plan_.scenario.duration_s);
  play_until(end_time);
  send_to_nodes(Command::stop_measurement, encode_time(end_time));
  display_.stop_updates();
  injector_.stop_injection();
  RunResult result{.log = {start_time_, end_time}, .statistics = monitor_.get_statistics(injector_.get_faults())};

  result.log.unlisted_periods = monitor_.get_unlisted_periods();
  client_.sleep_until(end_time + kMediaDrainTime);
  // The verdict counts the requests that are still unanswered at the timeout.
  client_.wait_until(end_time + kRequestDrainTimeout, [&] {
    return std::ranges::all_of(plan_.borders, [&](const BorderPlan& border) {
      return injector_.is_stopped(border) || monitor_.get_border_progress()[border.index].is_finished;
    });
  });
  result.log.records = collect_records();
  if (plan_.scenario.cluster.engine_type == EngineType::native) read_engine_files(plan_, result.log);
  result.log.faults.resize(fault_order_.size());
  for (std::size_t position = 0; position < fault_order_.size(); ++position)
    result.log.faults[fault_order_[position]] = injector_.get_faults()[position];
  backdate_machine_losses(result.log);
  return result;
}

std::vector<NodeRecords> Orchestrator::collect_records() {
  for (std::uint32_t host_index = 0; host_index < plan_.settings.hosts.size(); ++host_index) {
    client_.send_command(client_.get_supervisor(host_index), Command::stop_processes);
    collector_.fetch_files(host_index);
  }
  for (const std::uint32_t host_index : collector_.wait_for_files()) {
    const bool is_expected = std::ranges::any_of(injector_.get_faults(), [&](const AppliedFault& applied) {
      return applied.fault.external && applied.end_time == TimePoint::max() &&
             std::ranges::count(applied.targets, host_index, &NodePlan::host_index) > 0;
    });
    if (!is_expected)
      throw_error(ExitCode::failure, "the machine at host index {} does not answer, and no external fault names it",
                  host_index);
  }
  return collector_.take_records();
}

void Orchestrator::shut_down_hosts(ExitCode exit_code) {
  const auto pending_count = std::make_shared<std::size_t>(plan_.settings.hosts.size() - 1);
  for (std::uint32_t host_index = 1; host_index < plan_.settings.hosts.size(); ++host_index) {
    client_.send_command(client_.get_supervisor(host_index), Command::shut_down,
                         encode_json<std::int64_t>(to_underlying(exit_code)),
                         [=](const std::string&) { --*pending_count; });
  }
  // This also runs after a failure or an interrupt, for which wait_until() would throw again.
  for (const TimePoint deadline = Clock::now() + 2s; *pending_count > 0 && Clock::now() < deadline;)
    client_.get_loop().run_ready_handlers(50ms);
}

void Orchestrator::send_to_nodes(Command command, const std::string& argument) {
  for (const NodePlan* node : plan_.list_nodes()) {
    if (serves_lab_commands(plan_, *node)) client_.send_command(node->control_endpoint, command, argument);
  }
}

}  // namespace pomona::lab
