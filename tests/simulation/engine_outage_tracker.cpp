#include "tests/simulation/engine_outage_tracker.hpp"

#include <algorithm>

#include "placement/health_monitor.hpp"

namespace pomona::simulation {
namespace {

// Shorter than the timeout after which an engine is down.
constexpr Duration kSampleInterval = 10ms;
// From the end of a fault until an engine has reconnected, reported and answered its probes.
constexpr Duration kRejoinTime = 300ms;
// A fault that ends this long before a merge leaves time to reconnect.
constexpr Duration kReconnectionTime = 40ms;

}  // namespace

EngineOutageTracker::EngineOutageTracker(Cluster& cluster) : cluster_(cluster), groups_(topology_.group_count) {
  for (std::size_t index = 0; index < topology_.engine_capacities.size(); ++index) {
    engines_.push_back(topology_.get_engine_host(index));
  }
  for (HostIndex host = 0; host <= engines_.back(); ++host) processes_.push_back(&cluster.get_process(host));
  fault_times_.assign(engines_.front(), std::vector<FaultTimes>(processes_.size()));
  scheduler_.repeat_task([this] {
    sample_faults();
    for (std::size_t group = 0; group < groups_.size(); ++group) {
      update_missing_engines(group);
      if (may_lack_live_engine(group)) groups_[group].outage_time = scheduler_.get_time();
    }
    return kSampleInterval;
  });
}

void EngineOutageTracker::check_refusal(std::size_t group, const control::Response& response,
                                        TimePoint request_time) const {
  const TimePoint cause_time =
      names_engine_outage(response) ? groups_[group].outage_time : groups_[group].missing_engine_time;
  check_promise(cause_time >= request_time - kSampleInterval, "liveness: no fault explains the refusal: {}",
                response.message);
}

void EngineOutageTracker::sample_faults() {
  const TimePoint now = scheduler_.get_time();
  std::vector<bool> is_stopped;
  for (HostIndex host = 0; host < processes_.size(); ++host) {
    const Process& process = cluster_.get_process(host);
    const bool was_killed = std::exchange(processes_[host], &process) != &process || !process.is_alive;
    if (was_killed && !topology_.is_relay(host)) killed_engines_.insert(host);
    is_stopped.push_back(was_killed || !process.is_running() || now < process.thread_stalled_until ||
                         process.preempted_thread_count > 0);
  }
  for (HostIndex relay = 0; relay < fault_times_.size(); ++relay) {
    for (HostIndex host = 0; host < processes_.size(); ++host) {
      FaultTimes& times = fault_times_[relay][host];
      const bool is_silent = is_stopped[host] || (host != relay && has_fault(Plane::control, relay, host));
      if (is_silent || is_stopped[relay]) times.control = now;
      const bool lacks_media =
          !topology_.is_relay(host) && (has_fault(Plane::media, relay, host) ||
                                        now < cluster_.get_engine(host - engines_.front()).media_stalled_until);
      if (is_silent || lacks_media) times.health = now;
    }
  }
}

void EngineOutageTracker::update_missing_engines(std::size_t group) {
  Group& state = groups_[group];
  const TimePoint now = scheduler_.get_time();
  const HostIndex active = cluster_.get_active_host(group);
  const std::vector<FaultTimes>& times = fault_times_[active];
  if (const std::size_t count = cluster_.get_merge_count(group); std::exchange(state.merge_count, count) != count) {
    state.merge_start_time = now;
  }
  if (state.merge_start_time) {
    for (const HostIndex engine : engines_) {
      if (killed_engines_.contains(engine) || times[engine].control >= *state.merge_start_time - kReconnectionTime) {
        state.missing_engines.insert(engine);
      }
    }
    if (cluster_.get_relay(active).get_status().is_serving) state.merge_start_time.reset();
  }
  if (!state.missing_engines.empty()) state.missing_engine_time = now;
  // Without any engine's copy, a merge cannot know when it has all calls.
  if (state.merge_start_time || killed_engines_.size() == engines_.size()) return;
  const auto is_reachable = [&](HostIndex host) { return times[host].control < now - kRejoinTime; };
  std::erase_if(state.missing_engines, [&](HostIndex engine) {
    // The calls of a killed engine may be in the table of any relay.
    for (std::size_t relay = 0; killed_engines_.contains(engine) && relay < topology_.relay_count; ++relay) {
      if (!is_reachable(topology_.get_relay_host(group, relay))) return false;
    }
    return is_reachable(engine);
  });
}

bool EngineOutageTracker::may_lack_live_engine(std::size_t group) {
  const TimePoint now = scheduler_.get_time();
  const HostIndex active = cluster_.get_active_host(group);
  Group& state = groups_[group];
  const std::vector<FaultTimes>& times = fault_times_[active];
  // An active inherits which engines are down from its predecessors.
  const auto get_fault_time = [&](HostIndex engine) { return times[engine].health; };
  state.pool_fault_time =
      std::max(state.pool_fault_time, get_fault_time(std::ranges::min(engines_, {}, get_fault_time)));
  if (!processes_[active]->is_alive) return false;
  if (times[active].health >= now - kRejoinTime) return true;
  // An engine that has failed repeatedly must be healthy for up to max_recovery_time before it is up again.
  return state.pool_fault_time >= now - kRejoinTime - placement::HealthConfig{}.max_recovery_time;
}

bool EngineOutageTracker::has_fault(Plane plane, HostIndex first, HostIndex second) const {
  const Network& network = cluster_.environment.network;
  const Impairment impairment = network.get_impairment(plane, first, second);
  return !network.is_connected(plane, first, second) || impairment.loss > 0 || impairment.reordering > 0 ||
         impairment.delay > 0s;
}

}  // namespace pomona::simulation
