#include "tests/simulation/episode.hpp"

namespace pomona::simulation {
namespace {

constexpr Duration kRelayDeadline = 500ms;
constexpr Duration kEngineDeadline = 300ms;
constexpr Duration kRestartDeadline = 1s;
constexpr Duration kUnaffectedGap = 100ms;
constexpr Duration kNoDeadline = Duration::max();
// Outlasts the deadlines, so that the cluster has to recover without the failed node.
constexpr Duration kLongFaultDuration = 900ms;

}  // namespace

std::span<const Episode::Kind> Episode::list_kinds() {
  static constexpr auto kKinds = std::to_array<Kind>({
      {"chaotic", &Episode::inject_random_faults, false, false},
      {"chaotic_restart", &Episode::restart_all_relays_among_random_faults, false, false},
      {"active_crash", &Episode::crash_active},
      {"standby_crash", &Episode::crash_standby},
      {"two_relay_crash", &Episode::crash_two_relays},
      {"engine_crash", &Episode::crash_engine, true, false},
      {"active_and_engine_crash", &Episode::crash_active_and_engine, true},
      {"active_crash_with_slow_disks", &Episode::crash_active_with_slow_disks},
      {"witness_crash", &Episode::crash_witness, false, false},
      {"two_voter_crash", &Episode::crash_two_voters},
      {"machine_crash", &Episode::crash_machine, true},
      {"disk_stall", &Episode::stall_disks},
      {"disk_loss", &Episode::replace_disk},
      {"journal_damage", &Episode::damage_journal},
      {"full_runtime_directory", &Episode::fill_runtime_directory},
      {"voter_change", &Episode::change_voters, false, false},
      {"switchover", &Episode::switch_over},
      {"drain", &Episode::drain_engine, true, false},
      {"control_outage", &Episode::cut_control_network, false, false},
      {"stalled_sbc_path", &Episode::stall_border_path, false, false},
      {"crash_after_loss", &Episode::degrade_and_kill_active},
      {"crash_after_control_outage", &Episode::cut_control_network_and_kill_active},
      {"crash_after_standby_pause", &Episode::pause_standbys_and_kill_active},
      {"crash_after_standby_restart", &Episode::restart_standbys_and_kill_active},
      {"all_relay_restart", &Episode::restart_all_relays, false, false},
      {"all_voter_reboot", &Episode::reboot_all_voters, false, false},
      {"power_loss", &Episode::cut_power, false, false},
      {"operator_recovery", &Episode::recover_group, false, false},
      {"prefix_move", &Episode::move_prefix, true, false, true},
      {"chaotic_fleet", &Episode::inject_random_fleet_faults, false, false, true},
      {"group_gone", &Episode::declare_group_gone, false, false, true},
  });
  return kKinds;
}

Episode::Episode(Cluster& cluster, FaultInjector& faults)
    : cluster_(cluster),
      faults_(faults),
      group_(scheduler_.draw_index(topology_.group_count)),
      active_(cluster.get_active_host(group_)),
      standbys_(cluster.list_standby_hosts(group_)),
      standby_(standbys_.empty() ? active_ : standbys_.at(scheduler_.draw_index(standbys_.size()))),
      engine_index_(scheduler_.draw_index(topology_.engine_capacities.size())),
      duration_(scheduler_.draw_event(0.5) ? kLongFaultDuration : scheduler_.draw_duration(60ms)) {}

void Episode::inject_random_faults() {
  expect_service(kNoDeadline);
  cluster_.environment.checker.set_permits_outages(true);
  // As tasks, the faults also begin while a thread is preempted.
  Duration delay{};
  for (std::size_t count = 2 + scheduler_.draw_index(7); count > 0; --count) {
    scheduler_.schedule_task(delay, [this] { faults_.inject_random_fault(); });
    delay += scheduler_.draw_event(0.5) ? scheduler_.draw_duration(50ms) : scheduler_.draw_scaled_duration(500ms);
  }
  scheduler_.advance_time(delay);
}

void Episode::restart_all_relays_among_random_faults() {
  inject_random_faults();
  for (std::size_t relay = 0; relay < topology_.relay_count; ++relay) {
    faults_.restart_host(topology_.get_relay_host(group_, relay), scheduler_.draw_scaled_duration(1s));
  }
  inject_random_faults();
}

// Calls end and ports are reused meanwhile, and a drain covers a stall up to its timeout.
void Episode::stall_border_path() {
  expect_service(kNoDeadline);
  cluster_.environment.checker.set_permits_outages(true);
  const Duration duration = scheduler_.draw_duration(dataplane::kPathCheckTimeout);
  faults_.stall_path(topology_.get_border_host(scheduler_.draw_index(topology_.group_count)), duration);
  scheduler_.advance_time(scheduler_.draw_duration(duration));
  if (scheduler_.draw_event(0.7)) faults_.crash_host(scheduler_.draw_event(0.7) ? active_ : standby_, duration_);
  // The stall's round trips lengthen that SBC's drains for 40 s (docs/media.md), which is part of the fault.
  scheduler_.advance_time(duration + 40s);
}

void Episode::crash_active() {
  expect_service_without(1, kRelayDeadline, /*forbids_refusals=*/standbys_.size() > 1);
  faults_.crash_host(active_, duration_);
}

void Episode::crash_standby() {
  expect_service_without(1, kUnaffectedGap, /*forbids_refusals=*/standbys_.size() > 1);
  faults_.crash_host(standby_, duration_);
}

void Episode::crash_two_relays() { standbys_.size() > 1 ? crash_both(active_, standby_) : crash_active(); }

void Episode::crash_engine() {
  expect_service(kEngineDeadline, /*forbids_refusals=*/true);
  if (duration_ > control::Config{}.admission_timeout) crashed_engine_index = engine_index_;
  faults_.crash_host(topology_.get_engine_host(engine_index_), duration_);
}

void Episode::crash_active_and_engine() { crash_both(active_, topology_.get_engine_host(engine_index_)); }

void Episode::crash_active_with_slow_disks() {
  for (const auto& [host, files] : cluster_.environment.voter_files) faults_.slow_disk(host, 30ms, kLongFaultDuration);
  crash_active();
}

void Episode::crash_witness() {
  if (topology_.witness_count == 0) return inject_random_faults();
  expect_service_without(1, kUnaffectedGap, /*forbids_refusals=*/true);
  faults_.crash_host(topology_.get_witness_host(scheduler_.draw_index(topology_.witness_count)), duration_);
}

void Episode::crash_two_voters() {
  if (topology_.witness_count < 2) return crash_standby();
  const HostIndex witness = topology_.get_witness_host(0);
  if (scheduler_.draw_event(0.5)) return crash_both(active_, witness);
  expect_service_without(2, kUnaffectedGap);
  faults_.crash_host(witness, duration_);
  faults_.crash_host(scheduler_.draw_event(0.5) ? standby_ : topology_.get_witness_host(1), duration_);
}

void Episode::crash_machine() {
  const Duration loss_duration = scheduler_.draw_scaled_duration(2s);
  expect_service(kRelayDeadline);
  for (const HostIndex host : topology_.list_machine_hosts(active_))
    faults_.lose_packets(Plane::control, host, loss_duration);
  scheduler_.advance_time(loss_duration);
  expect_service_without(count_voters(topology_.list_machine_hosts(active_)), kRelayDeadline);
  faults_.reboot_machine(active_, kLongFaultDuration);
}

// Renewals do not sync, so the service is not affected.
void Episode::stall_disks() {
  for (const auto& [host, files] : cluster_.environment.voter_files) {
    scheduler_.draw_event(0.5) ? faults_.slow_disk(host, 1s, duration_) : faults_.fill_disk(host, duration_);
  }
}

void Episode::replace_disk() { faults_.replace_disk(draw_failing_voter(), duration_); }

void Episode::damage_journal() { faults_.damage_journal(draw_failing_voter(), duration_); }

void Episode::fill_runtime_directory() { faults_.fill_runtime_directory(draw_failing_voter(), duration_); }

// The service is not affected.
void Episode::change_voters() {
  for (std::size_t witness = 0; witness < topology_.witness_count; ++witness) {
    faults_.omit_witness(group_, topology_.get_witness_host(witness), duration_);
  }
}

void Episode::switch_over() {
  cluster_.environment.checker.set_expectations(
      {.max_gap = kPtime, .forbids_loss = true, .forbids_refusals = true, .has_switchover = true});
  // If both relay and source change during a digit, its rest is dropped so that it is heard once.
  cluster_.environment.changes_source_during_digits = false;
  cluster_.get_relay(active_).request_switchover();
}

void Episode::drain_engine() {
  cluster_.environment.checker.set_expectations({.max_gap = kPtime, .forbids_refusals = true, .has_drain = true});
  faults_.drain_engine(group_, engine_index_, duration_);
}

void Episode::degrade_and_kill_active() {
  const Duration loss_duration = scheduler_.draw_duration(2s);
  const Plane plane = scheduler_.draw_event(0.7) ? Plane::control : Plane::media;
  expect_service(plane == Plane::control ? kRelayDeadline : kNoDeadline);
  faults_.lose_packets(plane, active_, loss_duration);
  kill_active(loss_duration);
}

void Episode::cut_control_network() {
  expect_service(kUnaffectedGap);
  faults_.cut_network(Plane::control, scheduler_.draw_duration(3s));
}

void Episode::cut_control_network_and_kill_active() {
  const Duration outage_duration = scheduler_.draw_duration(scheduler_.draw_event(0.5) ? 200ms : 1500ms);
  expect_service(kRelayDeadline);
  faults_.cut_network(Plane::control, outage_duration);
  kill_active(outage_duration + scheduler_.draw_scaled_duration(100ms));
}

void Episode::pause_standbys_and_kill_active() {
  constexpr Duration kPauseDuration = 100ms;
  expect_service(kRelayDeadline);
  for (const HostIndex standby : standbys_) faults_.pause_host(standby, kPauseDuration);
  kill_active(scheduler_.draw_duration(kPauseDuration + 20ms));
}

void Episode::restart_standbys_and_kill_active() {
  const Duration restart_delay = scheduler_.draw_duration(200ms);
  expect_service(kRelayDeadline);
  for (const HostIndex standby : standbys_) faults_.restart_host(standby, restart_delay);
  kill_active(scheduler_.draw_duration(450ms), restart_delay);
}

void Episode::restart_all_relays() {
  expect_service(kNoDeadline);
  for (std::size_t relay = 0; relay < topology_.relay_count; ++relay) {
    faults_.restart_host(topology_.get_relay_host(group_, relay), duration_, /*is_reboot=*/scheduler_.draw_event(0.5));
  }
  scheduler_.advance_time(duration_);
  expect_service(kRestartDeadline);
}

void Episode::reboot_all_voters() {
  for (std::size_t witness = 0; witness < topology_.witness_count; ++witness) {
    faults_.restart_host(topology_.get_witness_host(witness), duration_, /*is_reboot=*/true);
  }
  restart_all_relays();
}

void Episode::cut_power() {
  expect_service(kNoDeadline);
  cluster_.environment.checker.set_permits_outages(true);
  std::vector<HostIndex> hosts = topology_.list_voter_hosts(group_);
  if (scheduler_.draw_event(0.5)) std::erase_if(hosts, [this](HostIndex) { return scheduler_.draw_event(0.3); });
  faults_.cut_power(hosts, duration_);
  scheduler_.advance_time(faults_.get_remaining_time());
  expect_service(kRestartDeadline);
}

// The operator's word is true: the voters that do not answer have ended, and later return with empty disks.
void Episode::recover_group() {
  std::vector<HostIndex> survivors = topology_.list_voter_hosts(group_);
  if (survivors.size() == 1) return inject_random_faults();
  expect_service(kNoDeadline);
  cluster_.environment.checker.set_permits_outages(true);
  std::swap(survivors[0], survivors[scheduler_.draw_index(topology_.relay_count)]);
  std::vector<HostIndex> destroyed_hosts;
  for (const std::size_t count = 1 + scheduler_.draw_index(survivors.size() / 2); survivors.size() > count;) {
    const auto host = survivors.begin() + 1 + static_cast<std::ptrdiff_t>(scheduler_.draw_index(survivors.size() - 1));
    faults_.destroy_host(destroyed_hosts.emplace_back(*host));
    survivors.erase(host);
  }
  RelayProcess& relay = cluster_.get_relay(survivors[0]);
  check_promise(scheduler_.wait_until([&] { return relay.get_failover_status().is_waiting_for_voters; }, 3s),
                "liveness: host {} does not report that it lacks voters", relay.host);
  scheduler_.advance_time(scheduler_.draw_duration(1s));
  relay.request_recovery();
  const auto is_serving = [&] {
    RelayProcess& active = cluster_.get_relay(cluster_.get_active_host(group_));
    return active.is_alive && active.get_failover_status().has_lease && active.get_status().is_serving;
  };
  check_promise(scheduler_.wait_until(is_serving, 3s), "liveness: the group does not serve 3 s after a recovery");
  for (const HostIndex host : destroyed_hosts) {
    faults_.restart_host(host, scheduler_.draw_duration(duration_), /*is_reboot=*/true);
  }
}

HostIndex Episode::draw_failing_voter() {
  const bool is_active = scheduler_.draw_event(0.3);
  const bool is_witness = topology_.witness_count > 0 && scheduler_.draw_event(0.5);
  expect_service_without(1, is_active ? kRelayDeadline : kUnaffectedGap);
  if (is_active) return active_;
  return is_witness ? topology_.get_witness_host(0) : standby_;
}

void Episode::crash_both(HostIndex first, HostIndex second) {
  const Duration interval = scheduler_.draw_scaled_duration(100ms);
  if (scheduler_.draw_event(0.5)) std::swap(first, second);
  expect_service_without(count_voters({first, second}), interval + kRelayDeadline);
  faults_.crash_host(first, duration_);
  scheduler_.advance_time(interval);
  faults_.crash_host(second, duration_);
}

void Episode::kill_active(Duration delay, Duration standby_delay) {
  scheduler_.advance_time(delay);
  faults_.restart_host(active_, kLongFaultDuration);
  scheduler_.advance_time(std::max(delay, standby_delay) - delay);
  expect_service_without(1, kRelayDeadline);
}

void Episode::expect_service(Duration max_gap, bool forbids_refusals) {
  cluster_.environment.checker.set_expectations({.max_gap = max_gap, .forbids_refusals = forbids_refusals});
}

void Episode::expect_service_without(std::size_t voter_count, Duration max_gap, bool forbids_refusals) {
  2 * voter_count < topology_.get_voter_count() ? expect_service(max_gap, forbids_refusals)
                                                : expect_service(kNoDeadline);
}

std::size_t Episode::count_voters(const std::vector<HostIndex>& hosts) const {
  return std::ranges::count_if(hosts,
                               [&](HostIndex host) { return topology_.is_relay(host) || topology_.is_witness(host); });
}

}  // namespace pomona::simulation
