// The kinds of fault episode. Each starts from a settled cluster. A timed one applies faults for which a deadline is
// promised. A chaotic one applies any faults, under which only safety is promised.
#pragma once

#include "tests/simulation/faults.hpp"

namespace pomona::simulation {

// Draws the targets of one episode, and applies its faults.
class Episode {
 public:
  struct Kind {
    std::string_view name;
    // Returns once the last fault has begun.
    void (Episode::*start_faults)();
    // Its deadline holds only if the other engines have room for one engine's calls.
    bool needs_capacity = false;
    bool needs_standby = true;
    bool needs_claims = false;
  };

  // The first is the chaotic one. Those with needs_claims are last.
  static std::span<const Kind> list_kinds();

  Episode(Cluster& cluster, FaultInjector& faults);

  // Set if one engine's capacity is missing for longer than a setup waits.
  std::optional<std::size_t> crashed_engine_index;

 private:
  void inject_random_faults();
  void restart_all_relays_among_random_faults();
  void crash_active();
  void crash_standby();
  void crash_two_relays();
  void crash_engine();
  void crash_active_and_engine();
  void crash_active_with_slow_disks();
  void crash_witness();
  void crash_two_voters();
  void crash_machine();
  void stall_disks();
  void replace_disk();
  void damage_journal();
  void fill_runtime_directory();
  void change_voters();
  void switch_over();
  void drain_engine();
  void degrade_and_kill_active();
  void cut_control_network();
  void stall_border_path();
  void cut_control_network_and_kill_active();
  void pause_standbys_and_kill_active();
  void restart_standbys_and_kill_active();
  void restart_all_relays();
  void reboot_all_voters();
  void cut_power();
  void recover_group();
  // These are in fleet_faults.cpp.
  void move_prefix();
  void inject_random_fleet_faults();
  void declare_group_gone();

  // Draws the voter of a single fault, and sets the deadline for its crash.
  HostIndex draw_failing_voter();
  void crash_both(HostIndex first, HostIndex second);
  // Kills the active after `delay`. The deadline counts from then, or from `standby_delay` if that is later.
  void kill_active(Duration delay, Duration standby_delay = {});
  void expect_service(Duration max_gap, bool forbids_refusals = false);
  // Without a majority of the voters, no service is promised.
  void expect_service_without(std::size_t voter_count, Duration max_gap, bool forbids_refusals = false);
  std::size_t count_voters(const std::vector<HostIndex>& hosts) const;

  Cluster& cluster_;
  FaultInjector& faults_;
  Scheduler& scheduler_ = cluster_.environment.scheduler;
  const Topology& topology_ = cluster_.environment.topology;
  std::size_t group_;
  HostIndex active_;
  std::vector<HostIndex> standbys_;
  HostIndex standby_;
  std::size_t engine_index_;
  Duration duration_;
};

}  // namespace pomona::simulation
