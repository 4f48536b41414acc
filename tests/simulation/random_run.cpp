#include "tests/simulation/random_run.hpp"

#include "tests/simulation/faults.hpp"

namespace pomona::simulation {
namespace {

constexpr int kEpisodeCount = 4;
constexpr Duration kRelayDeadline = 500ms;
constexpr Duration kEngineDeadline = 300ms;
// Allows for thread wake-ups, and for a packet that waits for its anchor.
constexpr Duration kJitter = 3ms;
constexpr Duration kUnaffectedGap = 100ms;
constexpr Duration kRecoveryTimeout = 5s;
// No promise covers a request that is retried for longer.
constexpr Duration kMaxRequestAge = 32s;

Topology draw_topology(Scheduler& scheduler, bool is_capacity_short) {
  Topology topology{.group_count = scheduler.draw_event(0.15) ? 2 + scheduler.draw_index(2) : 1,
                    .relay_count = scheduler.draw_event(0.25) ? 2U : 3U,
                    .worker_count = scheduler.draw_event(0.25) ? 2U : 1U,
                    .has_guard = scheduler.draw_event(0.7),
                    .virtual_port_count = 8192,
                    .has_mixed_media = true};
  topology.engine_capacities.resize(2 + scheduler.draw_index(3));
  if (topology.group_count == 3 && scheduler.draw_event(0.5)) {
    topology.group_count = 4;
    topology.max_served_group_count = 2 + scheduler.draw_index(2);
    topology.engine_capacities.resize(6);
  }
  for (std::uint32_t& capacity : topology.engine_capacities) {
    capacity = topology.group_count * (2 + scheduler.draw_index(6)) * (is_capacity_short ? 1 : 200);
  }
  return topology;
}

// Each episode starts from a settled cluster. A timed one applies faults for which a deadline is promised. A chaotic
// one applies any faults, under which only safety is promised. After either, the cluster must settle again.
class RandomRun {
 public:
  explicit RandomRun(Scheduler& scheduler)
      : scheduler_(scheduler),
        is_capacity_short_(scheduler.draw_event(0.25)),
        cluster_(scheduler, draw_topology(scheduler, is_capacity_short_)) {
    scheduler.add_trace("groups={} relays={} workers={} guard={} capacities={}", topology_.group_count,
                        topology_.relay_count, topology_.worker_count, topology_.has_guard,
                        fmt::join(topology_.engine_capacities, ","));
  }

  std::uint64_t run_episodes() {
    wait_until_settled();
    for (std::size_t group = 0; group < topology_.group_count; ++group) {
      cluster_.get_border(group).duplicate_probability = 0.2;
      scheduler_.repeat_task([this, group] { return change_calls(cluster_.get_border(group)); });
    }
    for (int episode = 0; episode < kEpisodeCount; ++episode) {
      expect_service(kJitter, true, true);
      cluster_.environment.changes_source_during_digits = true;
      scheduler_.advance_time(100ms + scheduler_.draw_duration(100ms));
      const std::size_t group = scheduler_.draw_index(topology_.group_count);
      scheduler_.draw_event(0.5) ? start_timed_episode(group) : start_chaotic_episode();
      scheduler_.advance_time(faults_.get_remaining_time());
      wait_until_settled();
      crashed_engine_index_.reset();
    }
    audit_all_calls();
    return checker_.get_packet_count();
  }

 private:
  void expect_service(Duration max_gap, bool forbids_loss, bool forbids_refusals) {
    checker_.set_expectations({max_gap, forbids_loss, forbids_refusals && !is_capacity_short_});
  }

  Duration change_calls(Border& border) {
    checker_.check_running_gaps();
    const std::vector<CallNumber> calls = border.list_live_calls();
    // Tends toward five live calls.
    const std::size_t index = scheduler_.draw_index(10);
    if (index < calls.size()) {
      scheduler_.draw_event(0.3) ? border.audit_call(calls[index])
                                 : border.end_call(calls[index], scheduler_.draw_event(0.2));
    } else if (border.get_pending_request_count() < 10) {
      proto::Call call = border.describe_call(1 + scheduler_.draw_index(2));
      call.set_cost(1 + scheduler_.draw_index(2));
      call.set_is_emergency(scheduler_.draw_event(0.2));
      const bool must_succeed = checker_.get_expectations().forbids_refusals;
      border.start_call(
          call, [this, must_succeed, id = call.id(), cost = call.cost(), is_emergency = call.is_emergency(),
                 start_time = scheduler_.get_time()](const control::Response& response) {
            if (scheduler_.get_time() - start_time > kMaxRequestAge) return;
            const bool may_refuse = !must_succeed || !checker_.get_expectations().forbids_refusals ||
                                    (!is_emergency && response.outcome == control::Outcome::no_capacity &&
                                     cluster_.is_pool_full(cost, crashed_engine_index_));
            if (response.outcome == control::Outcome::ok || (may_refuse && control::is_refusal(response.outcome)))
              return;
            cluster_.trace_status();
            throw Violation(fmt::format("liveness: call {} failed: {}", id, response.message));
          });
    }
    return scheduler_.draw_duration(60ms);
  }

  void start_timed_episode(std::size_t group) {
    const HostIndex active = cluster_.get_active_host(group);
    const std::vector<HostIndex> standbys = cluster_.list_standby_hosts(group);
    const HostIndex standby = standbys[scheduler_.draw_index(standbys.size())];
    const std::size_t engine_index = scheduler_.draw_index(topology_.engine_capacities.size());
    const HostIndex engine = topology_.get_engine_host(engine_index);
    const Duration duration = scheduler_.draw_event(0.5) ? 900ms : scheduler_.draw_duration(60ms);
    const bool has_spare = standbys.size() > 1;
    const auto crash_both = [&](HostIndex first, HostIndex second, Duration deadline) {
      const Duration interval = scheduler_.draw_scaled_duration(100ms);
      if (scheduler_.draw_event(0.5)) std::swap(first, second);
      expect_service(interval + deadline, false, false);
      faults_.crash_host(first, duration);
      scheduler_.advance_time(interval);
      faults_.crash_host(second, duration);
    };

    const std::size_t kind = scheduler_.draw_index(is_capacity_short_ ? 6 : 9);
    scheduler_.add_trace("timed episode {}", kind);
    switch (kind) {
      case 0:
        if (has_spare) return crash_both(active, standby, kRelayDeadline);
        [[fallthrough]];
      case 1:
        expect_service(kRelayDeadline, false, has_spare);
        return faults_.crash_host(active, duration);
      case 2:
        expect_service(kUnaffectedGap, false, has_spare);
        return faults_.crash_host(standby, duration);
      case 3:
        return faults_.isolate_host(topology_.get_store_host(), Plane::control, duration);
      case 4:
        return faults_.restore_store(group);
      case 5:
        expect_service(kPtime, true, true);
        // If both relay and source change during a digit, its rest is dropped so that it is heard once.
        cluster_.environment.changes_source_during_digits = false;
        return cluster_.get_relay(active).request_switchover();
      case 6:
        expect_service(kEngineDeadline, false, true);
        // A setup waits out a shorter outage.
        if (duration > control::Config{}.admission_timeout) crashed_engine_index_ = engine_index;
        return faults_.crash_host(engine, duration);
      case 7:
        return crash_both(active, engine, kRelayDeadline);
      default:
        expect_service(kPtime, false, true);
        return faults_.drain_engine(group, engine_index, duration);
    }
  }

  void start_chaotic_episode() {
    scheduler_.add_trace("chaotic episode");
    checker_.set_expectations({});
    // As tasks, the faults also begin while a thread is preempted.
    Duration delay{};
    for (std::size_t count = 2 + scheduler_.draw_index(7); count > 0; --count) {
      scheduler_.schedule_task(delay, [this] { faults_.inject_random_fault(); });
      delay += scheduler_.draw_event(0.5) ? scheduler_.draw_duration(50ms) : scheduler_.draw_scaled_duration(500ms);
    }
    scheduler_.advance_time(delay);
  }

  void wait_until_settled() {
    // It must stay settled for longer than the timeouts that a fault may have left running.
    constexpr Duration kQuietTime = 300ms;
    TimePoint unsettled_time = scheduler_.get_time();
    const auto is_quiet = [&] {
      bool is_settled = cluster_.is_settled();
      for (std::size_t group = 0; group < topology_.group_count; ++group) {
        is_settled &= cluster_.get_border(group).get_longest_wait() < (is_capacity_short_ ? 2s : 250ms);
      }
      if (!is_settled) unsettled_time = scheduler_.get_time();
      return scheduler_.get_time() - unsettled_time >= kQuietTime;
    };
    const bool has_settled = scheduler_.wait_until(is_quiet, kRecoveryTimeout + kQuietTime);
    if (!has_settled) cluster_.trace_status();
    check_promise(has_settled,
                  "liveness: the cluster has not settled {} ms after the last fault; longest silence {} ms",
                  to_milliseconds(kRecoveryTimeout), to_milliseconds(checker_.get_longest_silence()));
  }

  void audit_all_calls() {
    expect_service(kJitter, true, true);
    for (std::size_t group = 0; group < topology_.group_count; ++group) {
      Border& border = cluster_.get_border(group);
      for (const CallNumber call : border.list_live_calls()) border.audit_call(call);
    }
    scheduler_.advance_time(50ms);
  }

  Scheduler& scheduler_;
  // Calls then exceed the engines' capacity, so refusals are justified, and so are gaps after an engine fails.
  bool is_capacity_short_;
  // Set in an episode in which one engine's capacity is missing.
  std::optional<std::size_t> crashed_engine_index_;
  Cluster cluster_;
  const Topology& topology_ = cluster_.environment.topology;
  Checker& checker_ = cluster_.environment.checker;
  FaultInjector faults_{cluster_};
};

}  // namespace

RunResult run_seed(std::uint64_t seed) {
  Scheduler scheduler(seed);
  RunResult result;
  try {
    result.packet_count = RandomRun(scheduler).run_episodes();
  } catch (const Violation& violation) {
    result.violation = violation.what();
    scheduler.add_trace("{}", result.violation);
  }
  result.trace = scheduler.get_trace();
  return result;
}

}  // namespace pomona::simulation
