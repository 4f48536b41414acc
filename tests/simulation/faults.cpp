#include "tests/simulation/faults.hpp"

namespace pomona::simulation {
namespace {

std::string_view get_plane_name(Plane plane) { return plane == Plane::media ? "media" : "control"; }

}  // namespace

void FaultInjector::restart_host(HostIndex host, Duration duration, bool is_reboot) {
  cluster_.kill_process(host);
  schedule_end(duration, [this, host, is_reboot] { cluster_.start_process(host, is_reboot); });
}

void FaultInjector::reboot_machine(HostIndex host, Duration duration) {
  for (const HostIndex member : environment_.topology.list_machine_hosts(host)) {
    restart_host(member, duration, /*is_reboot=*/true);
  }
}

void FaultInjector::pause_host(HostIndex host, Duration duration) {
  scheduler_.add_trace("pause host {} for {} ms", host, to_milliseconds(duration));
  Process& process = cluster_.get_process(host);
  process.paused_until = std::max(process.paused_until, scheduler_.get_time() + duration);
  schedule_end(duration, [] {});
}

void FaultInjector::isolate_host(HostIndex host, Plane plane, Duration duration) {
  cut_link({plane, host, Network::kAnyHost}, duration);
  cut_link({plane, Network::kAnyHost, host}, duration);
}

void FaultInjector::cut_link(Network::Cut cut, Duration duration) {
  const auto [plane, source, destination] = cut;
  scheduler_.add_trace("cut {} from host {} to host {} for {} ms", get_plane_name(plane), static_cast<int>(source),
                       static_cast<int>(destination), to_milliseconds(duration));
  schedule_end(duration,
               [this, entry = environment_.network.cuts.insert(cut)] { environment_.network.cuts.erase(entry); });
}

void FaultInjector::lose_packets(Plane plane, HostIndex host, Duration duration) {
  const double loss = static_cast<double>(1 + scheduler_.draw_index(7)) / 10;
  scheduler_.add_trace("lose {} of the {} packets of host {} for {} ms", loss, get_plane_name(plane),
                       static_cast<int>(host), to_milliseconds(duration));
  environment_.network.losses[{plane, host}] = loss;
  schedule_end(duration, [this, plane, host] { environment_.network.losses.erase({plane, host}); });
}

void FaultInjector::stall_media(std::size_t engine_index, Duration duration) {
  scheduler_.add_trace("stall the media of engine-{} for {} ms", engine_index, to_milliseconds(duration));
  cluster_.get_engine(engine_index).media_stalled_until = scheduler_.get_time() + duration;
  schedule_end(duration, [] {});
}

void FaultInjector::starve_control_thread(HostIndex host, Duration period, Duration duration) {
  scheduler_.add_trace("starve the control thread of host {} for {} ms, with a period of {} ms", host,
                       to_milliseconds(duration), to_milliseconds(period));
  for (Duration delay{}; delay + period <= duration; delay += period) {
    schedule_end(delay, [this, host, period] { cluster_.get_relay(host).stall_control_thread(period * 3 / 4); });
  }
  schedule_end(duration, [] {});
}

void FaultInjector::drop_announcements(std::size_t group, Duration duration) {
  scheduler_.add_trace("drop announcements in group {} for {} ms", group, to_milliseconds(duration));
  cluster_.get_border(group).announcements_dropped_until = scheduler_.get_time() + duration;
  schedule_end(duration, [] {});
}

void FaultInjector::drain_engine(std::size_t group, std::size_t engine_index, Duration duration) {
  const std::string name = fmt::format("engine-{}", engine_index);
  scheduler_.add_trace("drain {} in group {} for {} ms", name, group, to_milliseconds(duration));
  // Sent once and directly, so that no delayed copy can follow the request that ends the drain.
  cluster_.get_relay(cluster_.get_active_host(group)).submit_request(control::SetEngineDraining{name}, [](const auto&) {
  });
  schedule_end(duration, [this, group, name] {
    cluster_.get_border(group).send_request(control::SetEngineDraining{name, false}, [](const auto&) {});
  });
}

void FaultInjector::restart_with_changed_files(HostIndex host, Duration duration,
                                               const std::function<void(VoterFiles&)>& change) {
  cluster_.kill_process(host);
  schedule_end(duration, [this, host, change, is_reboot = scheduler_.draw_event(0.5)] {
    cluster_.kill_process(host);
    cluster_.change_files(host, change);
    cluster_.start_process(host, is_reboot);
  });
}

void FaultInjector::replace_disk(HostIndex host, Duration duration) {
  const bool has_backup = scheduler_.draw_event(0.5);
  scheduler_.add_trace("{} the disk of host {} in {} ms", has_backup ? "restore" : "erase", host,
                       to_milliseconds(duration));
  restart_with_changed_files(host, duration, has_backup ? &VoterFiles::restore_backup : &VoterFiles::erase_disk);
}

void FaultInjector::destroy_host(HostIndex host) {
  scheduler_.add_trace("destroy host {}", host);
  cluster_.kill_process(host);
  cluster_.change_files(host, [this](VoterFiles& files) {
    files.lose_power(environment_.disk_random);
    files.erase_disk();
  });
}

void FaultInjector::damage_journal(HostIndex host, Duration duration) {
  constexpr auto kNames = std::to_array<std::string_view>({"runtime file", "disk copy", "runtime file and disk copy"});
  const std::size_t kind = scheduler_.draw_index(kNames.size());
  scheduler_.add_trace("damage the {} of host {} in {} ms", kNames[kind], host, to_milliseconds(duration));
  restart_with_changed_files(host, duration, [this, kind](VoterFiles& files) {
    if (kind != 1) files.damage_runtime_file(environment_.disk_random);
    if (kind != 0) files.damage_disk_copy(environment_.disk_random);
  });
}

void FaultInjector::fill_runtime_directory(HostIndex host, Duration duration) {
  scheduler_.add_trace("fill the runtime directory of host {} for {} ms", host, to_milliseconds(duration));
  for (auto& [group, files] : environment_.voter_files[host]) {
    files.limit_runtime_size(scheduler_.draw_index(500));
    schedule_end(duration, [&storage = files.journal] { storage.capacity = SIZE_MAX; });
  }
}

void FaultInjector::cut_power(const std::vector<HostIndex>& hosts, Duration max_duration) {
  for (const HostIndex host : hosts) restart_host(host, scheduler_.draw_duration(max_duration), /*is_reboot=*/true);
}

void FaultInjector::restart_with_slow_load(HostIndex host, Duration duration) {
  const Topology& topology = environment_.topology;
  const Duration delay = scheduler_.draw_scaled_duration(200ms);
  restart_host(host, delay, /*is_reboot=*/scheduler_.draw_event(0.5));
  if (!topology.is_relay(host) && !topology.is_witness(host)) return;
  schedule_end(delay, [this, host, duration, is_relay = topology.is_relay(host)] {
    scheduler_.add_trace("delay the load of host {} by {} ms", host, to_milliseconds(duration));
    is_relay ? cluster_.get_relay(host).stall_control_thread(duration)
             : cluster_.get_witness(host).get_log_thread().stall_thread(duration);
  });
  schedule_end(delay + duration, [] {});
}

void FaultInjector::slow_disk(HostIndex host, Duration max_sync_delay, Duration duration) {
  const Duration delay = scheduler_.draw_duration(max_sync_delay);
  scheduler_.add_trace("slow the disk of host {} by {} ms for {} ms", host, to_milliseconds(delay),
                       to_milliseconds(duration));
  for (auto& [group, files] : environment_.voter_files[host]) {
    failover::SimulatedDisk& disk = files.vote;
    disk.sync_delay += delay;
    schedule_end(duration, [&slow_disk = disk, delay] { slow_disk.sync_delay -= delay; });
    schedule_end(duration + disk.sync_delay, [] {});
  }
}

void FaultInjector::fill_disk(HostIndex host, Duration duration) {
  scheduler_.add_trace("fill the disk of host {} for {} ms", host, to_milliseconds(duration));
  for (auto& [group, files] : environment_.voter_files[host]) {
    files.vote.is_full = true;
    schedule_end(duration, [&disk = files.vote] { disk.is_full = false; });
  }
}

void FaultInjector::inject_disk_fault(HostIndex host, Duration duration) {
  const std::size_t kind = scheduler_.draw_index(5);
  // The share of the other voters that have the same fault.
  const double share = scheduler_.draw_event(0.3) ? (scheduler_.draw_event(0.5) ? 1 : 0.5) : 0;
  for (const auto& [other, files] : environment_.voter_files) {
    if (files.empty() || (other != host && !scheduler_.draw_event(share))) continue;
    if (kind == 0) replace_disk(other, duration);
    if (kind == 1) slow_disk(other, scheduler_.draw_scaled_duration(1s), duration);
    if (kind == 2) fill_disk(other, duration);
    if (kind == 3) damage_journal(other, duration);
    if (kind == 4) fill_runtime_directory(other, duration);
  }
}

void FaultInjector::reboot_voters(Duration duration) {
  const Topology& topology = environment_.topology;
  const double probability = scheduler_.draw_event(0.4) ? 1 : 0.6;
  const bool includes_engines = scheduler_.draw_event(0.3);
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < topology.get_border_host(0); ++host) {
    const bool is_candidate = includes_engines || topology.is_relay(host) || topology.is_witness(host);
    if (is_candidate && scheduler_.draw_event(probability)) hosts.push_back(host);
  }
  cut_power(hosts, duration);
}

void FaultInjector::omit_witness(std::size_t group, HostIndex witness, Duration duration) {
  scheduler_.add_trace("omit host {} from group {} for {} ms", witness, group, to_milliseconds(duration));
  for (std::size_t relay = 0; relay < environment_.topology.relay_count; ++relay) {
    const HostIndex host = environment_.topology.get_relay_host(group, relay);
    schedule_end(scheduler_.draw_duration(duration / 4), [this, host, witness] {
      environment_.omitted_witnesses.emplace(host, witness);
      cluster_.get_relay(host).reload_voters();
    });
    schedule_end(duration - scheduler_.draw_duration(duration / 4), [this, host, witness] {
      environment_.omitted_witnesses.erase(environment_.omitted_witnesses.find({host, witness}));
      cluster_.get_relay(host).reload_voters();
    });
  }
}

void FaultInjector::crash_host(HostIndex host, Duration duration) {
  const Topology& topology = environment_.topology;
  switch (scheduler_.draw_index(6)) {
    case 0:
      return pause_host(host, duration);
    case 1:
      isolate_host(host, Plane::control, duration);
      [[fallthrough]];
    case 2:
      return isolate_host(host, Plane::media, duration);
    case 3:
      if (topology.is_witness(host)) return stall_witness(host, duration);
      if (!topology.is_relay(host)) return stall_media(host - topology.get_engine_host(0), duration);
      if (!has_only_basic_faults_ && scheduler_.draw_event(0.3))
        return starve_control_thread(host, 10ms + scheduler_.draw_duration(90ms), duration);
      scheduler_.add_trace("stall thread {} of host {} for {} ms",
                           cluster_.get_relay(host).stall_random_thread(duration), host, to_milliseconds(duration));
      return schedule_end(duration, [] {});
    default:
      return restart_host(host, duration, /*is_reboot=*/scheduler_.draw_event(0.5));
  }
}

void FaultInjector::shut_down_relay(HostIndex host, Duration duration) {
  scheduler_.add_trace("shut down host {}", host);
  cluster_.get_relay(host).leave_group();
  schedule_restart(host, scheduler_.draw_scaled_duration(2s), duration);
}

void FaultInjector::stall_witness(HostIndex host, Duration duration) {
  const std::size_t thread_index = cluster_.get_witness(host).draw_thread_index();
  scheduler_.add_trace("stall thread {} of host {} for {} ms", thread_index, host, to_milliseconds(duration));
  cluster_.get_witness(host).get_thread(thread_index).stall_thread(duration);
  schedule_end(duration, [] {});
}

void FaultInjector::inject_random_fault() {
  const Topology& topology = environment_.topology;
  const Duration duration = draw_fault_duration();
  const std::size_t group = scheduler_.draw_index(topology.group_count);
  const HostIndex host_count = has_only_basic_faults_ ? topology.get_witness_host(0) : topology.get_border_host(0);
  const HostIndex process_host =
      scheduler_.draw_event(0.35) ? cluster_.get_active_host(group) : scheduler_.draw_index(host_count);
  const HostIndex other_host =
      scheduler_.draw_event(0.2) ? Network::kAnyHost : scheduler_.draw_index(topology.get_host_count());
  const Plane plane = scheduler_.draw_event(0.7) ? Plane::control : Plane::media;
  constexpr std::size_t kFirstCompoundFaultIndex = 16;
  const std::size_t fault_index = scheduler_.draw_index(has_only_basic_faults_ ? 22 : 42);
  if (has_only_basic_faults_ && fault_index >= kFirstCompoundFaultIndex) return crash_host(process_host, duration);
  switch (fault_index) {
    case 0:
      cut_link({plane, other_host, process_host}, duration);
      [[fallthrough]];
    case 1:
      return cut_link({plane, process_host, other_host}, duration);
    case 2:
      return cut_link({plane, other_host, process_host}, duration);
    case 3:
      return impair_host(scheduler_.draw_event(0.8) ? process_host : topology.get_border_host(group), duration);
    case 4:
    case 5:
    case 30:
    case 31:
      return inject_disk_fault(process_host, duration);
    case 6:
      return drop_announcements(group, duration);
    case 7:
      return drain_engine(group, scheduler_.draw_index(topology.engine_capacities.size()), duration);
    case 8:
      scheduler_.add_trace("switch over group {}", group);
      return cluster_.get_relay(cluster_.get_active_host(group)).request_switchover();
    case 9:
      scheduler_.add_trace("reset the connections of host {}", process_host);
      return cluster_.reset_connections(process_host);
    case 10:
      return silence_engines(duration);
    case 11:
      return preempt_next_active(group, duration);
    case 12:
    case 13:
    case 14:
      return preempt_host(process_host, duration);
    case 15:
      for (HostIndex host = 0; topology.is_relay(host); ++host) isolate_host(host, Plane::media, duration);
      return;
    case 16:
    case 17:
      return lose_packets(plane, scheduler_.draw_event(0.8) ? process_host : Network::kAnyHost, duration);
    case 18:
      return cut_network(Plane::control, duration);
    case 19:
    case 20:
      return degrade_and_restart_host(process_host, duration);
    case 21:
    case 22:
    case 23:
      return restart_relays(group, duration);
    case 24:
      return reboot_machine(process_host, duration);
    case 25:
      for (const HostIndex host : topology.list_machine_hosts(process_host)) pause_host(host, duration);
      return;
    case 26:
      for (std::size_t witness = 0; witness < topology.witness_count; ++witness) {
        restart_host(topology.get_witness_host(witness), duration, /*is_reboot=*/scheduler_.draw_event(0.5));
      }
      return;
    case 27:
    case 32:
      return reboot_voters(duration);
    case 34:
      return shut_down_relay(topology.is_relay(process_host) ? process_host : cluster_.get_active_host(group),
                             duration);
    case 33:
      return restart_with_slow_load(process_host, duration);
    case 41:
      return interrupt_repin(group, duration);
    case 28:
    case 29:
      for (std::size_t witness = 0; witness < topology.witness_count; ++witness) {
        if (scheduler_.draw_event(0.7)) omit_witness(group, topology.get_witness_host(witness), duration);
      }
      return;
    default:
      return crash_host(process_host, duration);
  }
}

void FaultInjector::degrade_and_restart_host(HostIndex host, Duration duration) {
  const std::size_t kind = scheduler_.draw_index(4);
  for (const HostIndex member : environment_.topology.list_machine_hosts(host)) {
    if (kind == 0) impair_host(member, duration);
    if (kind == 1 || kind == 2) lose_packets(Plane::control, member, duration);
    if (kind >= 2) lose_packets(Plane::media, member, duration);
  }
  schedule_restart(host, duration, draw_fault_duration());
}

// The active fails while the sources of re-pinned and new calls have local anchors.
void FaultInjector::interrupt_repin(std::size_t group, Duration duration) {
  const Topology& topology = environment_.topology;
  const HostIndex active = cluster_.get_active_host(group);
  restart_host(topology.get_engine_host(scheduler_.draw_index(topology.engine_capacities.size())), duration);
  const Duration stall_delay = 12ms + scheduler_.draw_duration(15ms);
  const Duration stall_duration = scheduler_.draw_scaled_duration(300ms);
  schedule_end(stall_delay, [this, active, stall_duration] {
    scheduler_.add_trace("stall the control thread of host {} for {} ms", active, to_milliseconds(stall_duration));
    cluster_.get_relay(active).stall_control_thread(stall_duration);
  });
  const bool restarts_all_relays = scheduler_.draw_event(0.3);
  for (std::size_t relay = 0; relay < topology.relay_count; ++relay) {
    const HostIndex host = topology.get_relay_host(group, relay);
    if (host == active || restarts_all_relays) schedule_restart(host, stall_delay + stall_duration, duration);
  }
}

void FaultInjector::restart_relays(std::size_t group, Duration duration) {
  const double probability = scheduler_.draw_event(0.4) ? 1 : 0.6;
  const Duration max_delay = scheduler_.draw_scaled_duration(200ms);
  for (std::size_t relay = 0; relay < environment_.topology.relay_count; ++relay) {
    if (!scheduler_.draw_event(probability)) continue;
    const HostIndex host = environment_.topology.get_relay_host(group, relay);
    const Duration delay = scheduler_.draw_duration(max_delay);
    if (scheduler_.draw_event(0.5)) cluster_.get_relay(host).get_control_thread().preempt_thread(delay);
    schedule_restart(host, delay, scheduler_.draw_event(0.5) ? duration : draw_fault_duration());
  }
}

void FaultInjector::schedule_restart(HostIndex host, Duration delay, Duration duration) {
  scheduler_.schedule_task(delay, [this, host, duration] {
    scheduler_.draw_event(0.6) ? restart_host(host, duration) : reboot_machine(host, duration);
  });
  schedule_end(delay + duration, [] {});
}

void FaultInjector::preempt_host(HostIndex host, Duration duration) {
  const Topology& topology = environment_.topology;
  std::size_t thread_index = 0;
  if (topology.is_relay(host)) {
    thread_index = cluster_.get_relay(host).preempt_random_thread(duration);
  } else if (topology.is_witness(host)) {
    thread_index = cluster_.get_witness(host).draw_thread_index();
    cluster_.get_witness(host).get_thread(thread_index).preempt_thread(duration);
  } else {
    cluster_.get_engine(host - topology.get_engine_host(0)).preempt_thread(duration);
  }
  scheduler_.add_trace("preempt thread {} of host {} for {} ms", thread_index, host, to_milliseconds(duration));
  schedule_end(duration, [] {});
}

// Behind a guard, the previous active goes on forwarding until the next one has announced its epoch.
void FaultInjector::preempt_next_active(std::size_t group, Duration duration) {
  scheduler_.add_trace("preempt a worker of the next active of group {} for {} ms", group, to_milliseconds(duration));
  for (const HostIndex host : cluster_.list_standby_hosts(group)) {
    RelayProcess& relay = cluster_.get_relay(host);
    relay.role_change_preemption = duration;
    schedule_end(duration, [&relay] { relay.role_change_preemption.reset(); });
  }
  isolate_host(cluster_.get_active_host(group), Plane::control, 2 * duration);
}

void FaultInjector::silence_engines(Duration duration) {
  scheduler_.add_trace("suppress all audio of the engines for {} ms", to_milliseconds(duration));
  environment_.silent_until = scheduler_.get_time() + duration;
  schedule_end(duration, [] {});
}

void FaultInjector::stall_path(HostIndex host, Duration duration) {
  scheduler_.add_trace("stall the path to host {} for {} ms", host, to_milliseconds(duration));
  environment_.network.stall_end_times[host] = scheduler_.get_time() + duration;
  schedule_end(duration, [this, host] { environment_.network.stall_end_times.erase(host); });
}

void FaultInjector::impair_host(HostIndex host, Duration duration) {
  const auto draw_share = [this] { return static_cast<double>(scheduler_.draw_index(4)) / 10; };
  const Impairment impairment{draw_share(), draw_share(), draw_share(), scheduler_.draw_scaled_duration(50ms)};
  scheduler_.add_trace("impair host {} for {} ms: loss {}, duplication {}, reordering {}, delay {} ms", host,
                       to_milliseconds(duration), impairment.loss, impairment.duplication, impairment.reordering,
                       to_milliseconds(impairment.delay));
  environment_.network.impairments[host] = impairment;
  schedule_end(duration, [this, host] { environment_.network.impairments.erase(host); });
}

void FaultInjector::schedule_end(Duration duration, Task end_fault) {
  end_time_ = std::max(end_time_, scheduler_.get_time() + duration);
  scheduler_.schedule_task(duration, std::move(end_fault));
}

Duration FaultInjector::draw_fault_duration() {
  if (scheduler_.draw_event(0.1)) return scheduler_.draw_duration(scheduler_.draw_event(0.07) ? 90s : 8s);
  constexpr std::array<Duration, 4> kMaxima{40ms, 200ms, 600ms, 1500ms};
  return scheduler_.draw_duration(kMaxima[scheduler_.draw_index(kMaxima.size())]);
}

}  // namespace pomona::simulation
