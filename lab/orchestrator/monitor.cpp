#include "lab/orchestrator/monitor.hpp"

namespace pomona::lab {
namespace {

constexpr Duration kRelayPollInterval = 50ms;
constexpr Duration kProcessPollInterval = 200ms;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kRefreshTimeout = 10s;

}  // namespace

Monitor::Monitor(const ClusterPlan& plan, LabClient& client)
    : plan_(plan),
      client_(client),
      groups_(plan.groups.size(), {std::vector<RelayStatus>(plan.scenario.cluster.relays)}),
      border_progress_(plan.borders.size()),
      border_progress_times_(plan.borders.size(), Clock::now()),
      relay_timer_(client.get_loop(), [this] { poll_relays(); }),
      process_timer_(client.get_loop(), [this] { poll_processes(); }) {
  relay_timer_.schedule_every(kRelayPollInterval);
  process_timer_.schedule_every(kProcessPollInterval);
}

void Monitor::poll_relays() {
  for (const GroupPlan& group : plan_.groups) {
    for (const RelayPlan& relay : group.relays) {
      update_unlisted_periods(relay);
      if (!pending_polls_.insert(&relay).second) continue;
      client_.send_relay_request(relay, {.target = "/v1/status", .timeout = kPollTimeout},
                                 [this, &relay](const Result<net::HttpResponse>& response) {
                                   pending_polls_.erase(&relay);
                                   if (!response || response->status != 200) return;
                                   Result<RelayStatus> status = parse_relay_status(response->body);
                                   if (!status)
                                     return client_.fail_run(fmt::format("{}: {}", relay.name, status.error()));
                                   handle_relay_status(relay, std::move(*status));
                                 });
    }
  }
}

void Monitor::update_unlisted_periods(const RelayPlan& relay) {
  const TimePoint now = Clock::now();
  const RelayStatus& status = get_group_status(relay.groups.front());
  const std::string& name = get_relay_status(relay.groups.front(), to_underlying(relay.id)).name;
  const bool is_listed = status.is_active && now - status.receive_time < kPollTimeout &&
                         (status.name == name || std::ranges::count(status.standbys, name) > 0);
  if (!is_listed) {
    if (open_period_indexes_.emplace(&relay, unlisted_periods_.size()).second)
      unlisted_periods_.push_back({&relay, now});
  } else if (const auto entry = open_period_indexes_.extract(&relay)) {
    unlisted_periods_[entry.mapped()].end_time = now;
  }
}

void Monitor::handle_relay_status(const RelayPlan& relay, RelayStatus status) {
  const TimePoint now = Clock::now();
  const std::uint32_t group_index = relay.groups.front();
  Group& group = groups_[group_index];
  RelayStatus& stored = group.statuses[to_underlying(relay.id)];
  for (const auto& repin : status.repins) {
    if (std::ranges::find(stored.repins, repin) == stored.repins.end())
      repins_.push_back({now, group_index, repin.second});
  }
  stored = std::move(status);
  stored.receive_time = now;

  const GroupView view = get_view(group_index);
  const RelayStatus& current = group.statuses[view.source];
  if (current.standbys.empty()) group.time_without_standby += now - group.update_time;
  group.update_time = now;
  if (current.epoch < group.epoch || current.active.empty()) return;
  if (group.epoch != 0 && current.epoch > group.epoch) takeovers_.push_back({now, group_index, group.active_name});
  group.epoch = current.epoch;
  group.active_name = plan_.groups[group_index].relays[view.active].name;
}

void Monitor::poll_processes() {
  for (const BorderPlan& border : plan_.borders) {
    client_.poll_server(border.control_endpoint, Command::get_progress, [this, &border](const std::string& result) {
      border_progress_[border.index] = decode_json<Progress>(result);
      border_progress_times_[border.index] = Clock::now();
    });
  }
  for (std::size_t index = 0; plan_.uses_feeders && index < groups_.size(); ++index) {
    const SegmentPlan& segment = plan_.groups[index].segment;
    // The operating system charges this time to the feeders' threads, but it is the relay's.
    client_.poll_server(segment.control_endpoint, Command::get_progress, [this, index](const std::string& result) {
      Group& group = groups_[index];
      const double total_s = decode_json<Progress>(result).relay_poll_time_s;
      group.active_cpu_time_s += std::max(total_s - std::exchange(group.poll_time_s, total_s), 0.0);
    });
  }
  for (std::uint32_t host_index = 0; host_index < plan_.settings.hosts.size(); ++host_index) {
    client_.poll_server(client_.get_supervisor(host_index), Command::get_processes,
                        std::bind_front(&Monitor::handle_process_list, this));
  }
}

void Monitor::refresh_processes() {
  for (std::uint32_t host_index = 0; host_index < plan_.settings.hosts.size(); ++host_index) {
    handle_process_list(get_value_or_throw(
        client_.call_command(client_.get_supervisor(host_index), Command::get_processes, {}, kRefreshTimeout)));
  }
}

void Monitor::handle_process_list(const std::string& result) {
  for (const ProcessStatus& status : decode_json<std::vector<ProcessStatus>>(result)) handle_process_status(status);
}

void Monitor::handle_process_status(const ProcessStatus& status) {
  const ProcessStatus previous = std::exchange(processes_[status.node_name], status);
  if (!status.exit_report.empty()) {
    const bool is_starting = measurement_start_ == TimePoint{};
    if (is_starting || !plan_.settings.is_interactive) return client_.fail_run(status.exit_report);
    // Under `up` the user may kill a node by the PID in cluster.json.
    if (previous.exit_report.empty()) fmt::print("{}\n", status.exit_report);
    return;
  }
  const double cpu_time_s = status.cpu_time_s - (status.pid == previous.pid ? previous.cpu_time_s : 0);
  cpu_times_s_[status.node_name] += cpu_time_s;
  for (Group& group : groups_) {
    if (group.active_name != status.node_name) continue;
    group.active_cpu_time_s += cpu_time_s;
    active_rss_mib_ = std::max(active_rss_mib_, status.peak_rss_mib);
  }
}

std::uint64_t Monitor::get_engine_load(const EnginePlan& engine) const {
  std::uint64_t load = 0;
  for (const std::uint32_t group : engine.groups) {
    const auto& engines = get_group_status(group).engines;
    if (const auto entry = engines.find(engine.name); entry != engines.end()) load += entry->second.load;
  }
  return load;
}

Result<> Monitor::check_readiness() const {
  std::set<std::string_view> usable_engines;
  for (std::uint32_t group = 0; group < groups_.size(); ++group) {
    const RelayStatus& status = get_group_status(group);
    if (!status.is_active) return make_error("group {} has no active relay", group);
    const std::size_t standby_count = plan_.scenario.cluster.relays - 1;
    if (status.standbys.size() < standby_count)
      return make_error("group {} has {} of {} standbys", group, status.standbys.size(), standby_count);
    std::size_t usable_count = 0;
    for (const auto& [name, engine] : status.engines) {
      if (!engine.is_usable) continue;
      usable_engines.insert(name);
      ++usable_count;
    }
    if (plan_.groups.size() > 1 && usable_count < std::min<std::size_t>(plan_.engines.size(), 2))
      return make_error("group {} has only {} engines", group, usable_count);
    if (!status.is_serving) return make_error("the active relay of group {} is not serving", group);
  }
  for (const EnginePlan& engine : plan_.engines) {
    if (!usable_engines.contains(engine.name)) return make_error("{} is not up in any group", engine.name);
  }
  if (processes_.size() < plan_.list_nodes().size()) return make_error("a supervisor has not listed its processes");
  return {};
}

void Monitor::start_measurement() {
  measurement_start_ = Clock::now();
  cpu_times_s_.clear();
  takeovers_.clear();
  repins_.clear();
  for (Group& group : groups_) {
    group.time_without_standby = {};
    group.active_cpu_time_s = 0;
  }
}

ClusterStatistics Monitor::get_statistics(const std::vector<AppliedFault>& faults) const {
  const double elapsed_s = to_seconds(Clock::now() - measurement_start_);
  ClusterStatistics statistics{
      .transport = plan_.settings.network == NetworkType::xdp ? "xdp" : get_transport_name(plan_.settings.transport),
      .scale = plan_.settings.scale,
      .relay_rss_mib = active_rss_mib_,
      .unplanned_takeovers = count_unplanned(takeovers_, faults),
      .unplanned_repins = count_unplanned(repins_, faults)};
  for (const Group& group : groups_) {
    statistics.relay_cpu_cores = std::max(statistics.relay_cpu_cores, group.active_cpu_time_s / elapsed_s);
    statistics.time_without_standby_ms =
        std::max(statistics.time_without_standby_ms, to_milliseconds(group.time_without_standby));
  }
  for (const auto& [name, cpu_time_s] : cpu_times_s_) statistics.node_cpu_cores[name] = cpu_time_s / elapsed_s;
  for (const EnginePlan& engine : plan_.engines) statistics.engine_cpu_cores += statistics.node_cpu_cores[engine.name];
  return statistics;
}

}  // namespace pomona::lab
