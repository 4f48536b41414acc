#include "tests/simulation/refusal_checker.hpp"

#include <algorithm>

#include "placement/health_monitor.hpp"

namespace pomona::simulation {
namespace {

// Shorter than the timeout after which an engine is down.
constexpr Duration kSampleInterval = 10ms;
// From the end of a fault until a node has reconnected, reported and answered its probes.
constexpr Duration kRejoinTime = 300ms;

}  // namespace

RefusalChecker::RefusalChecker(Cluster& cluster) : cluster_(cluster), groups_(topology_.group_count) {
  for (std::size_t index = 0; index < topology_.engine_capacities.size(); ++index) {
    engines_.push_back(topology_.get_engine_host(index));
  }
  for (HostIndex host = 0; host < topology_.get_border_host(0); ++host) {
    processes_.push_back(&cluster.get_process(host));
  }
  fault_times_.assign(engines_.front(), std::vector(processes_.size(), TimePoint::min()));
  scheduler_.repeat_task([this] {
    sample_faults();
    for (std::size_t group = 0; group < groups_.size(); ++group) update_group(group);
    return kSampleInterval;
  });
}

void RefusalChecker::check_refusal(std::size_t group, const control::Response& response, TimePoint request_time) const {
  const Group& state = groups_[group];
  const std::optional<Outage> outage = find_outage(response.message);
  const bool is_explained = outage == Outage::engines ? state.engine_outage_time >= request_time - kSampleInterval
                            : outage == Outage::disks ? state.disk_outage_time >= request_time - kRejoinTime
                                                      : state.voter_fault_time >= request_time;
  check_promise(is_explained, "liveness: no fault explains the refusal: {}", response.message);
}

void RefusalChecker::sample_faults() {
  const TimePoint now = scheduler_.get_time();
  for (HostIndex host = 0; host < processes_.size(); ++host) {
    const Process& process = cluster_.get_process(host);
    const bool is_engine = !topology_.is_relay(host) && !topology_.is_witness(host);
    const auto has_full_runtime_directory = [](const auto& entry) { return entry.second.journal.capacity != SIZE_MAX; };
    const bool is_stopped =
        std::exchange(processes_[host], &process) != &process || !process.is_running() ||
        now < process.thread_stalled_until || process.preempted_thread_count > 0 ||
        (is_engine ? now < cluster_.get_engine(host - engines_.front()).media_stalled_until
                   : std::ranges::any_of(cluster_.environment.voter_files[host], has_full_runtime_directory));
    for (HostIndex relay = 0; relay < fault_times_.size(); ++relay) {
      const bool is_omitted = cluster_.environment.omitted_witnesses.contains({relay, host});
      if (is_stopped || is_omitted || (host != relay && has_fault(Plane::control, relay, host)) ||
          (is_engine && has_fault(Plane::media, relay, host))) {
        fault_times_[relay][host] = now;
      }
    }
  }
}

void RefusalChecker::update_group(std::size_t group) {
  const TimePoint now = scheduler_.get_time();
  const HostIndex active = cluster_.get_active_host(group);
  Group& state = groups_[group];
  const std::vector<TimePoint>& times = fault_times_[active];
  for (const HostIndex host : topology_.list_voter_hosts(group)) {
    state.voter_fault_time = std::max(state.voter_fault_time, times[host]);
  }
  const auto can_sync = [&](failover::VoterMember voter) {
    const HostIndex host = topology_.get_voter_host(group, voter.id);
    const failover::SimulatedDisk& disk = cluster_.environment.voter_files[host][static_cast<GroupId>(group)].vote;
    return times[host] < now && !disk.is_full && disk.sync_delay == 0s;
  };
  if (!cluster_.environment.chosen_views[group].voters.has_quorum(can_sync)) state.disk_outage_time = now;
  // An active inherits which engines are down from its predecessors.
  const auto get_fault_time = [&](HostIndex engine) { return times[engine]; };
  state.pool_fault_time =
      std::max(state.pool_fault_time, get_fault_time(std::ranges::min(engines_, {}, get_fault_time)));
  // An engine that has failed repeatedly must be healthy for up to max_recovery_time before it is up again.
  const bool may_lack_engines =
      times[active] >= now - kRejoinTime ||
      state.pool_fault_time >= now - kRejoinTime - placement::HealthConfig{}.max_recovery_time;
  if (processes_[active]->is_alive && may_lack_engines) state.engine_outage_time = now;
}

bool RefusalChecker::has_fault(Plane plane, HostIndex first, HostIndex second) const {
  const Network& network = cluster_.environment.network;
  const Impairment impairment = network.get_impairment(plane, first, second);
  return !network.is_connected(plane, first, second) || impairment.loss > 0 || impairment.reordering > 0 ||
         impairment.delay > 0s;
}

}  // namespace pomona::simulation
