#pragma once

#include "tests/simulation/cluster.hpp"

namespace pomona::simulation {

// Applies faults, each of which ends by itself after its duration.
class FaultInjector {
 public:
  // With `has_only_basic_faults`, a random fault is neither compound nor aimed at a witness.
  explicit FaultInjector(Cluster& cluster, bool has_only_basic_faults = false)
      : cluster_(cluster),
        environment_(cluster.environment),
        scheduler_(environment_.scheduler),
        has_only_basic_faults_(has_only_basic_faults) {}

  // A reboot also loses what the host has not synced.
  void restart_host(HostIndex host, Duration duration, bool is_reboot = false);
  // The machine of `host` loses power.
  void reboot_machine(HostIndex host, Duration duration);
  void pause_host(HostIndex host, Duration duration);
  void isolate_host(HostIndex host, Plane plane, Duration duration);
  void cut_link(Network::Cut cut, Duration duration);
  void cut_network(Plane plane, Duration duration) {
    cut_link({plane, Network::kAnyHost, Network::kAnyHost}, duration);
  }
  // One interface, or with Network::kAnyHost the whole plane, loses 10 to 70% of the packets.
  void lose_packets(Plane plane, HostIndex host, Duration duration);
  // The relay's control thread runs for a quarter of each `period`.
  void starve_control_thread(HostIndex host, Duration period, Duration duration);
  // The media network holds the packets to `host`, and delivers them at the end.
  void stall_path(HostIndex host, Duration duration);
  void stall_media(std::size_t engine_index, Duration duration);
  void drop_announcements(std::size_t group, Duration duration);
  void drain_engine(std::size_t group, std::size_t engine_index, Duration duration);
  // Restarts a relay or a witness on an empty disk, or on an earlier backup. Half of the restarts are reboots.
  void replace_disk(HostIndex host, Duration duration);
  // Kills a relay or a witness, and erases all its files. It stays dead until restart_host.
  void destroy_host(HostIndex host);
  // Restarts a relay or a witness with a damaged runtime file, disk copy, or both.
  void damage_journal(HostIndex host, Duration duration);
  void fill_runtime_directory(HostIndex host, Duration duration);
  // Each of `hosts` loses power now, and boots within `max_duration`.
  void cut_power(const std::vector<HostIndex>& hosts, Duration max_duration);
  // Each sync of the host takes up to `max_sync_delay` longer.
  void slow_disk(HostIndex host, Duration max_sync_delay, Duration duration);
  void fill_disk(HostIndex host, Duration duration);
  // The relays of `group` omit a witness from their configuration, each from a time of its own.
  void omit_witness(std::size_t group, HostIndex witness, Duration duration);
  // Makes `group` the home of the address of `border`. Each relay reloads at a time of its own within `duration`.
  void move_prefix(std::size_t border, std::size_t group, Duration duration);
  // Moves a prefix, or cuts the path from one group to another.
  void inject_fleet_fault();

  // Makes a relay or engine fail in one of the ways that count as a crash.
  void crash_host(HostIndex host, Duration duration);
  // Applies any fault to any target.
  void inject_random_fault();

  // Returns the time until every fault has ended.
  Duration get_remaining_time() const { return std::max<Duration>(end_time_ - scheduler_.get_time(), 0s); }

 private:
  void impair_host(HostIndex host, Duration duration);
  void degrade_and_restart_host(HostIndex host, Duration duration);
  // Restarts a random set of the group's relays, listed or not, some of them in the middle of a control iteration.
  void restart_relays(std::size_t group, Duration duration);
  void interrupt_repin(std::size_t group, Duration duration);
  // A relay leaves its group as after SIGTERM, and is killed at any stage of that.
  void shut_down_relay(HostIndex host, Duration duration);
  void stall_witness(HostIndex host, Duration duration);
  void preempt_host(HostIndex host, Duration duration);
  void preempt_next_active(std::size_t group, Duration duration);
  void silence_engines(Duration duration);
  void inject_disk_fault(HostIndex host, Duration duration);
  // A random set of the relays and witnesses, and sometimes of the engines, loses power at once.
  void reboot_voters(Duration duration);
  // Restarts a relay or a witness whose log thread then takes up to `duration` to load its journal.
  void restart_with_slow_load(HostIndex host, Duration duration);
  // Applies `change` to the files of `host` just before it restarts.
  void restart_with_changed_files(HostIndex host, Duration duration, const std::function<void(VoterFiles&)>& change);
  void schedule_restart(HostIndex host, Duration delay, Duration duration);
  void schedule_end(Duration duration, Task end_fault);
  // Favors durations near the timeouts. One in ten may last seconds, and a few of those over a minute.
  Duration draw_fault_duration();

  Cluster& cluster_;
  Environment& environment_;
  Scheduler& scheduler_;
  bool has_only_basic_faults_;
  TimePoint end_time_;
};

}  // namespace pomona::simulation
