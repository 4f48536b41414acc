// The part of FaultInjector and Episode that concerns the claims between groups.
#include "tests/simulation/episode.hpp"

namespace pomona::simulation {
namespace {

// Exceeds the time after which a group counts as silent.
constexpr Duration kSilenceTimeout = 1s;

}  // namespace

void FaultInjector::move_prefix(std::size_t border, std::size_t group, Duration duration) {
  scheduler_.add_trace("move border {} to group {} within {} ms", border, group, to_milliseconds(duration));
  SbcPool& sbcs = environment_.sbcs;
  for (HostIndex host = 0; environment_.topology.is_relay(host); ++host) {
    sbcs.outdated_homes.try_emplace(host, sbcs.homes);
    schedule_end(scheduler_.draw_duration(duration), [this, host] {
      environment_.sbcs.outdated_homes.erase(host);
      cluster_.get_relay(host).reload_groups();
    });
  }
  sbcs.homes.at(border) = group;
}

void FaultInjector::inject_fleet_fault() {
  const Topology& topology = environment_.topology;
  const Duration duration = draw_fault_duration();
  const std::size_t group = scheduler_.draw_index(topology.group_count);
  const std::size_t other_group = scheduler_.draw_index(topology.group_count);
  if (group == other_group || scheduler_.draw_event(0.5)) return move_prefix(other_group, group, duration);
  for (std::size_t pair = 0; pair < topology.relay_count * topology.relay_count; ++pair) {
    cut_link({Plane::media, topology.get_relay_host(group, pair / topology.relay_count),
              topology.get_relay_host(other_group, pair % topology.relay_count)},
             duration);
  }
}

// Setups for that prefix may be refused meanwhile, but no call notices.
void Episode::move_prefix() {
  Checker& checker = cluster_.environment.checker;
  checker.set_expectations({checker.get_expectations().max_gap, /*forbids_loss=*/true});
  faults_.move_prefix(scheduler_.draw_index(topology_.group_count), group_, duration_);
}

void Episode::inject_random_fleet_faults() {
  for (std::size_t count = 1 + scheduler_.draw_index(3); count > 0; --count) {
    scheduler_.schedule_task(scheduler_.draw_scaled_duration(50ms), [this] { faults_.inject_fleet_fault(); });
  }
  inject_random_faults();
  scheduler_.advance_time(50ms);
}

// The operator's word is true: all voters of the group are off. Its SBCs then reuse the ports of its calls without a
// teardown. Later the group starts from its disks.
void Episode::declare_group_gone() {
  expect_service(Duration::max());
  Environment& environment = cluster_.environment;
  environment.checker.set_permits_outages(true);
  for (const HostIndex host : topology_.list_voter_hosts(group_)) {
    topology_.is_relay(host) ? cluster_.kill_process(host) : faults_.restart_host(host, 10ms, /*is_reboot=*/true);
  }
  const std::size_t other_group = (group_ + 1) % topology_.group_count;
  const auto get_active = [&]() -> RelayProcess& { return cluster_.get_relay(cluster_.get_active_host(other_group)); };
  const auto has_state = [&](control::GroupStatus::State state) {
    return std::ranges::any_of(get_active().get_status().fleet.groups, [&](const control::GroupStatus& group) {
      return to_underlying(group.id) == group_ && group.state == state;
    });
  };
  scheduler_.advance_time(kSilenceTimeout);
  check_promise(scheduler_.wait_until([&] { return has_state(control::GroupStatus::State::silent); }, 3s),
                "liveness: group {} does not report that group {} is silent", other_group, group_);
  scheduler_.add_trace("declare group {} gone", group_);
  get_active().submit_request(control::DeclareGroupGone{static_cast<GroupId>(group_)}, [](const auto&) {});
  Border& border = cluster_.get_border(group_);
  for (const CallNumber call : border.list_live_calls()) {
    if (scheduler_.draw_event(0.5)) border.end_call(call, /*loses_teardown=*/true);
  }
  const auto has_taken_over = [&] {
    return has_state(control::GroupStatus::State::gone) && get_active().get_status().fleet.is_synchronized;
  };
  check_promise(scheduler_.wait_until(has_taken_over, 3s), "liveness: the fleet does not go on without group {}",
                group_);
  for (std::size_t relay = 0; relay < topology_.relay_count; ++relay) {
    faults_.restart_host(topology_.get_relay_host(group_, relay), scheduler_.draw_duration(1s), /*is_reboot=*/true);
  }
}

}  // namespace pomona::simulation
