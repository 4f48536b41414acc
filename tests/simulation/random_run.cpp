#include "tests/simulation/random_run.hpp"

#include "tests/simulation/episode.hpp"
#include "tests/simulation/refusal_checker.hpp"

namespace pomona::simulation {
namespace {

constexpr int kEpisodeCount = 4;
constexpr Duration kRecoveryTimeout = 5s;
// No promise covers a request that is retried for longer.
constexpr Duration kMaxRequestAge = 32s;
constexpr auto kBasicEpisodeNames =
    std::to_array<std::string_view>({"two_relay_crash", "active_crash", "standby_crash", "disk_stall", "disk_loss",
                                     "switchover", "engine_crash", "active_and_engine_crash", "drain"});

Topology draw_topology(Scheduler& scheduler, bool is_capacity_short, RunOptions options) {
  Topology topology{.group_count = scheduler.draw_event(0.15) ? 2 + scheduler.draw_index(2) : 1,
                    .relay_count = scheduler.draw_event(0.25) ? 2U : 3U,
                    .witness_count = scheduler.draw_event(0.35) ? scheduler.draw_index(2) : 2,
                    .worker_count = scheduler.draw_event(0.25) ? 2U : 1U,
                    .has_guard = scheduler.draw_event(options.has_only_basic_faults ? 0.7 : 0.2),
                    .virtual_port_count = 8192,
                    .has_mixed_media = true};
  if (scheduler.draw_event(0.1)) {
    topology.relay_count = 1;
    if (scheduler.draw_event(0.5)) topology.witness_count = 0;
  }
  if (options.group_count != 0) topology.group_count = options.group_count;
  topology.has_claims = topology.group_count > 1 && !options.omits_claims &&
                        (options.group_count != 0 || scheduler.derive_stream("claims").draw_event(0.8));
  topology.answers_echo = scheduler.derive_stream("echo").draw_event(0.75);
  topology.shares_machines = topology.group_count == 1 && topology.relay_count == 3 && scheduler.draw_event(0.4);
  topology.engine_capacities.resize(2 + scheduler.draw_index(3));
  if (topology.group_count == 3 && scheduler.draw_event(0.5)) {
    topology.group_count = 4;
    topology.engine_capacities.resize(6);
  }
  for (std::uint32_t& capacity : topology.engine_capacities) {
    capacity = topology.group_count * (2 + scheduler.draw_index(6)) * (is_capacity_short ? 1 : 200);
  }
  return topology;
}

// After each episode, the cluster must settle again and have exactly the calls that it should.
class RandomRun {
 public:
  RandomRun(Scheduler& scheduler, RunOptions options)
      : scheduler_(scheduler),
        options_(options),
        is_capacity_short_(scheduler.draw_event(0.25)),
        cluster_(scheduler, draw_topology(scheduler, is_capacity_short_, options)) {
    scheduler.add_trace(
        "groups={} claims={} relays={} witnesses={} shares_machines={} workers={} guard={} echo={} capacities={}",
        topology_.group_count, topology_.has_claims, topology_.relay_count, topology_.witness_count,
        topology_.shares_machines, topology_.worker_count, topology_.has_guard, topology_.answers_echo,
        fmt::join(topology_.engine_capacities, ","));
    if (scheduler.draw_event(0.5)) cluster_.environment.max_sync_duration = 4ms;
    cluster_.environment.check_refusal = [this](std::size_t group, const control::Response& response,
                                                TimePoint request_time) {
      checker_.check_refusal(response);
      refusals_.check_refusal(group, response, request_time);
    };
  }

  void run_episodes(std::string_view episode_name, RunResult& result) {
    wait_until_settled();
    cluster_.environment.duplicate_probability = 0.2;
    for (std::size_t group = 0; group < topology_.group_count; ++group) {
      scheduler_.repeat_task([this, group] { return change_calls(group); });
    }
    for (int episode = 0; episode < kEpisodeCount; ++episode) {
      expect_full_service();
      cluster_.environment.changes_source_during_digits = true;
      scheduler_.advance_time(100ms + scheduler_.draw_duration(100ms));
      const Episode::Kind& kind = select_episode_kind(episode_name);
      result.episode_name = kind.name;
      scheduler_.add_trace("episode {}", kind.name);
      std::invoke(kind.start_faults, episode_.emplace(cluster_, faults_));
      scheduler_.advance_time(faults_.get_remaining_time());
      wait_until_settled();
      episode_.reset();
      for (std::size_t index = 0; index < topology_.group_count; ++index) cluster_.get_border(index).audit_table();
    }
    audit_all_calls();
    result.packet_count = checker_.get_packet_count();
  }

 private:
  void expect_full_service() {
    checker_.set_permits_outages(false);
    checker_.set_expectations({kJitter, /*forbids_loss=*/true, /*forbids_refusals=*/true});
  }

  const Episode::Kind& select_episode_kind(std::string_view name) {
    const std::span<const Episode::Kind> kinds = Episode::list_kinds();
    if (!name.empty()) {
      const Episode::Kind& kind = *std::ranges::find(kinds, name, &Episode::Kind::name);
      return is_applicable(kind) ? kind : kinds.front();
    }
    if (options_.has_only_basic_faults) return scheduler_.draw_event(0.5) ? kinds.front() : draw_basic_timed_kind();
    if (scheduler_.draw_event(0.45)) return kinds.front();
    const std::size_t fleet_kind_count = std::ranges::count(kinds, true, &Episode::Kind::needs_claims);
    const Episode::Kind& kind = topology_.has_claims && scheduler_.draw_event(0.5)
                                    ? kinds.last(fleet_kind_count)[scheduler_.draw_index(fleet_kind_count)]
                                    : kinds[scheduler_.draw_index(kinds.size() - fleet_kind_count)];
    return is_applicable(kind) ? kind : kinds.front();
  }

  bool is_applicable(const Episode::Kind& kind) const {
    return !(kind.needs_capacity && is_capacity_short_) && !(kind.needs_standby && topology_.relay_count == 1) &&
           !(kind.needs_claims && !topology_.has_claims);
  }

  const Episode::Kind& draw_basic_timed_kind() {
    std::vector<const Episode::Kind*> candidates;
    for (const Episode::Kind& kind : Episode::list_kinds()) {
      if (!is_applicable(kind)) continue;
      if (std::ranges::count(kBasicEpisodeNames, kind.name) > 0) candidates.push_back(&kind);
    }
    return candidates.empty() ? Episode::list_kinds().front()
                              : *candidates.at(scheduler_.draw_index(candidates.size()));
  }

  Duration change_calls(std::size_t group) {
    Border& border = cluster_.get_border(group);
    checker_.check_running_gaps();
    const std::vector<CallNumber> calls = border.list_live_calls();
    // Tends toward five live calls.
    const std::size_t index = scheduler_.draw_index(10);
    if (index < calls.size()) {
      // The cost of a bridge is 1.
      if (direct_random_.draw_event(0.6) &&
          border.move_call(calls[index], make_admission_check(group, "the move of a call", 1))) {
        return scheduler_.draw_duration(60ms);
      }
      scheduler_.draw_event(0.3) ? border.audit_call(calls[index])
                                 : border.end_call(calls[index], scheduler_.draw_event(0.2));
    } else if (border.get_pending_request_count() < 10) {
      direct_random_.draw_event(bridge_probability_) ? start_bridge(group, border) : start_engine_call(group, border);
    }
    return scheduler_.draw_duration(60ms);
  }

  void start_engine_call(std::size_t group, Border& border) {
    proto::Call call = border.describe_call(1 + scheduler_.draw_index(2));
    call.set_cost(1 + scheduler_.draw_index(2));
    call.set_is_emergency(scheduler_.draw_event(0.2));
    const bool uses_ng = !options_.is_http_only && call.legs_size() == 2 && scheduler_.draw_event(0.6);
    border.start_call(call, make_admission_check(group, "call " + call.id(), call.cost(), call.is_emergency()),
                      uses_ng ? Signaling::ng : Signaling::http);
  }

  void start_bridge(std::size_t group, Border& border) {
    const Signaling signaling =
        !options_.is_http_only && direct_random_.draw_event(0.5) ? Signaling::ng : Signaling::http;
    const proto::Call call = border.describe_bridge(signaling);
    border.start_call(call, make_admission_check(group, "direct call " + call.id(), 0), signaling);
  }

  // Returns the handler for the response to a request, sent now, that needs `cost` units on an engine.
  ResponseHandler make_admission_check(std::size_t group, const std::string& subject, std::uint32_t cost,
                                       bool is_emergency = false) {
    const bool must_succeed = (!is_capacity_short_ || cost == 0) && checker_.get_expectations().forbids_refusals;
    return [=, this, start_time = scheduler_.get_time()](const control::Response& response) {
      if (scheduler_.get_time() - start_time > kMaxRequestAge) return;
      const bool may_refuse =
          !must_succeed || !checker_.get_expectations().forbids_refusals ||
          (!is_emergency && cost > 0 && response.outcome == control::Outcome::no_capacity &&
           cluster_.is_share_full(group, cost, episode_ ? episode_->crashed_engine_index : std::nullopt));
      if (response.outcome == control::Outcome::ok || (may_refuse && control::is_refusal(response.outcome))) return;
      cluster_.trace_status();
      throw Violation(fmt::format("liveness: {} failed: {}", subject, response.message));
    };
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
    expect_full_service();
    for (std::size_t group = 0; group < topology_.group_count; ++group) {
      Border& border = cluster_.get_border(group);
      for (const CallNumber call : border.list_live_calls()) border.audit_call(call);
    }
    scheduler_.advance_time(50ms);
  }

  Scheduler& scheduler_;
  RunOptions options_;
  // Calls then exceed the engines' capacity, so refusals are justified, and so are gaps after an engine fails.
  bool is_capacity_short_;
  RandomStream direct_random_ = scheduler_.derive_stream("direct");
  // The share of bridges among the setups. In one seed of five, a group's calls are all bridges or all not.
  const double bridge_probability_ =
      options_.omits_direct_calls
          ? 0
          : std::array{0.0, 0.2, 0.3, 0.3, 0.3, 0.4, 0.4, 0.5, 0.6, 1.0}[direct_random_.draw_index(10)];
  Cluster cluster_;
  const Topology& topology_ = cluster_.environment.topology;
  Checker& checker_ = cluster_.environment.checker;
  RefusalChecker refusals_{cluster_};
  FaultInjector faults_{cluster_, options_.has_only_basic_faults};
  std::optional<Episode> episode_;
};

}  // namespace

std::vector<std::string> list_episode_names() {
  std::vector<std::string> names;
  for (const Episode::Kind& kind : Episode::list_kinds()) names.emplace_back(kind.name);
  return names;
}

RunResult run_seed(std::uint64_t seed, std::string_view episode_name, RunOptions options) {
  Scheduler scheduler(seed, options.prints_trace);
  RunResult result;
  try {
    RandomRun(scheduler, options).run_episodes(episode_name, result);
  } catch (const std::exception& violation) {
    result.violation = violation.what();
    scheduler.add_trace("{}", result.violation);
  }
  result.trace = scheduler.get_trace();
  return result;
}

}  // namespace pomona::simulation
