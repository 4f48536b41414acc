#include "lab/verdict/judgment.hpp"

namespace pomona::lab {
namespace {

constexpr double kJustifiedUtilization = 0.95;
// A returning engine counts as live this long after its fault ends.
constexpr Duration kEngineReturnTime = 5s;
constexpr Duration kMaxCommitDelay = 100ms;

// The sum over time of values that each hold for a period.
class StepFunction {
 public:
  using Step = std::pair<TimePoint, std::int64_t>;

  void add_value(TimeRange range, std::int64_t value) {
    if (range.end <= range.start) return;
    steps_.emplace_back(range.start, value);
    if (range.end != kNever) steps_.emplace_back(range.end, -value);
  }

  // Call it once, after the last add_value. Returns the sum after each change; at equal times decreases come first.
  std::span<const Step> accumulate_steps() {
    std::ranges::sort(steps_);
    for (std::size_t index = 1; index < steps_.size(); ++index) steps_[index].second += steps_[index - 1].second;
    return steps_;
  }

  std::int64_t get_value(TimePoint time) const {
    const auto next = std::ranges::upper_bound(steps_, time, {}, &Step::first);
    return next == steps_.begin() ? 0 : std::prev(next)->second;
  }

  std::vector<double> sample_series(const Judgment& judgment) const {
    std::vector<double> series(judgment.get_series_size());
    for (std::int64_t index = 0; index < std::ssize(series); ++index) {
      series[index] = static_cast<double>(get_value(judgment.log.start_time + index * SampleRecord::kInterval));
    }
    return series;
  }

 private:
  std::vector<Step> steps_;
};

void judge_engine_loads(Judgment& judgment) {
  std::vector<StepFunction> loads(judgment.plan.engines.size());
  for (const LegEvidence& leg : judgment.evidence.legs) {
    if (leg.is_at_engine() && get_leg_index(leg.received_stream) == 0) {
      loads.at(leg.process->node->index).add_value(leg.lifetime, leg.cost);
    }
  }
  for (const EnginePlan& engine : judgment.plan.engines) {
    std::int64_t previous_load = 0;
    for (const StepFunction::Step& step : loads[engine.index].accumulate_steps()) {
      if (step.second > std::max<std::int64_t>(engine.capacity, std::exchange(previous_load, step.second))) {
        judgment.add_violation(&Violations::capacity_overruns, step.first, kNoStream, [&] {
          return fmt::format("{} has load {} and capacity {}", engine.name, step.second, engine.capacity);
        });
      }
    }
    judgment.report.series.engine_load.push_back(loads[engine.index].sample_series(judgment));
  }
}

bool is_engine_live(const RunLog& log, const EnginePlan& engine, TimePoint time) {
  return std::ranges::none_of(log.faults, [&](const AppliedFault& applied) {
    return applied.start_time <= time && time - kEngineReturnTime < applied.end_time &&
           applied.fault.action != FaultAction::impair && applied.fault.action != FaultAction::drop_announcements &&
           (has_target(applied, &engine) || std::ranges::count(applied.peers, &engine) > 0);
  });
}

// Returns the cost in use from which a refusal is justified. Unless the scenario says otherwise, each engine is a
// failure domain of its own.
double compute_refusal_threshold(const Judgment& judgment, TimePoint time) {
  double live_capacity = 0;
  double largest_capacity = 0;
  std::vector<double> domain_capacities(judgment.plan.engines.size());
  for (const EnginePlan& engine : judgment.plan.engines) {
    if (!is_engine_live(judgment.log, engine, time)) continue;
    live_capacity += engine.capacity;
    const std::uint32_t domain = engine.index / judgment.plan.scenario.cluster.engines_per_failure_domain;
    largest_capacity = std::max(largest_capacity, domain_capacities[domain] += engine.capacity);
  }
  return kJustifiedUtilization * (live_capacity - largest_capacity);
}

// Returns the period in which an acknowledged call uses capacity.
TimeRange find_usage_range(const CallEvidence& call) {
  const std::span<const LegEvidence> sessions = call.find_sessions();
  // The relay admits a call shortly before its session starts, which may be long after a queued request.
  const TimePoint commit_time =
      std::min(call.response_time, sessions.empty() ? kNever : sessions.front().lifetime.start);
  // After a lost teardown, only the end of the last session shows when the relay has removed the call.
  const bool has_ended_session = !sessions.empty() && sessions.back().lifetime.end >= call.end_time;
  return {std::max(call.request_time, commit_time - kMaxCommitDelay),
          std::min(call.teardown_response_time, has_ended_session ? sessions.back().lifetime.end : kNever)};
}

void judge_refusal(Judgment& judgment, const CallEvidence& call, const StepFunction& cost_in_use) {
  // The relay decided at some time between the request and the response.
  const TimeRange range{call.request_time, call.response_time};
  const TimePoint origin = judgment.log.start_time;
  // A border learns of the end a little later. A window that lasts until the end also covers the requests until then.
  const TimeRange window_range{std::min(range.start, judgment.log.end_time), range.end};
  const auto overlaps_window = [&](const std::pair<double, double>& window_s) {
    return window_range.overlaps({origin + from_seconds(window_s.first), origin + from_seconds(window_s.second)});
  };
  const Scenario& scenario = judgment.plan.scenario;
  if (std::ranges::any_of(scenario.refusal_windows_s, overlaps_window)) return;
  if (!call.profile.is_emergency && std::ranges::any_of(scenario.overload_windows_s, overlaps_window)) return;
  for (const TimePoint time : {range.start, range.end}) {
    // A call of more than one unit is also refused rightly if it would cross the threshold.
    const auto cost = static_cast<double>(cost_in_use.get_value(time) + call.profile.cost - 1);
    if (!call.profile.is_direct && cost >= compute_refusal_threshold(judgment, time)) return;
  }
  judgment.add_violation(&Violations::unjustified_refusals, range.end, kNoStream, [&] {
    return fmt::format("call load-{} was refused with {} cost units in use, below {:.0f}",
                       to_underlying(call.profile.call), cost_in_use.get_value(range.end),
                       compute_refusal_threshold(judgment, range.end));
  });
}

}  // namespace

void judge_capacity(Judgment& judgment) {
  judge_engine_loads(judgment);
  StepFunction cost_in_use;
  StepFunction live_calls;
  for (const CallEvidence& call : judgment.evidence.calls) {
    if (call.outcome != SetupOutcome::acknowledged) continue;
    if (!call.profile.is_direct) cost_in_use.add_value(find_usage_range(call), call.profile.cost);
    live_calls.add_value(call.get_lifetime(), 1);
  }
  cost_in_use.accumulate_steps();
  for (const CallEvidence& call : judgment.evidence.calls) {
    if (call.outcome == SetupOutcome::refused) judge_refusal(judgment, call, cost_in_use);
  }
  Report& report = judgment.report;
  for (const auto& [time, count] : live_calls.accumulate_steps()) {
    report.peak_calls = std::max<std::uint64_t>(report.peak_calls, count);
  }
  report.series.calls = live_calls.sample_series(judgment);
}

}  // namespace pomona::lab
