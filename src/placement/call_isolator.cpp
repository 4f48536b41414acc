#include "placement/call_isolator.hpp"

#include <algorithm>
#include <utility>

namespace pomona::placement {
namespace {

// Also covers the time that it takes to detect a failure.
constexpr Duration kHistoryRetention = 2 * CallIsolator::kProbationTime;
// After this long, a cohort stops waiting for a failed engine to return: the failures may have had another cause.
constexpr Duration kEngineReturnTimeout = 10s;
// The same for calls that have seen only two failures. It exceeds the time that a restart takes.
constexpr Duration kInitialReturnTimeout = 3s;
// An engine that is up again this soon may only have been paused, and such failures do not empty the pool.
constexpr Duration kMaxPauseDuration = 2s;
// Before the next attempt of a call to which 1, 2, or more failures are attributed.
constexpr auto kRetryDelays = std::to_array<Duration>({2s, 1min, 1h});

bool is_pinned_to(const rules::Rule* rule, EngineIndex engine) {
  return rule != nullptr && rule->pin.is_set() && rule->pin.engine == engine;
}

bool is_running(const rules::RuleTable& table, const rules::Rule& rule) {
  return rule.pin.is_set() && table.get_engine(rule.pin.engine).record.is_up();
}

}  // namespace

void CallIsolator::record_move(const Move& move, TimePoint now) {
  if (is_isolated(*move.rule)) {
    calls_.at(move.rule->get_key()).start_time = move.engine ? now : TimePoint::max();
  } else if (move.engine && !is_running(table_, *move.rule)) {
    const rules::Pin pin = move.rule->pin;
    repins_.push_back({now, move.rule->get_key(), *move.engine,
                       pin.is_set() ? table_.get_engine(pin.engine).record.incarnation() : 0});
  }
}

const rules::Rule* CallIsolator::record_engine_failure(const rules::Engine& engine, TimePoint suspicion_time,
                                                       bool is_silent, TimePoint now) {
  failure_times_[engine.record.name()] = now;
  if (is_silent) silent_incarnations_[engine.get_index()] = engine.record.incarnation();
  std::vector<rules::CallKey> keys;
  for (auto& [key, call] : calls_) {
    if (is_pinned_to(table_.find_rule(key), engine.get_index()) &&
        std::exchange(call.start_time, TimePoint::max()) < suspicion_time) {
      keys.push_back(key);
    }
  }
  if (keys.empty()) isolate_repinned_calls(engine.get_index(), suspicion_time, now);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    IsolatedCall& call = calls_.at(keys[index]);
    call.cohort = last_cohort_ + 1 + index % 2;
    call.other_engine_time = call.last_engine_time = now + kEngineReturnTimeout;
    call.is_failure_repeated = std::exchange(call.failed_engine_name, engine.record.name()) == engine.record.name();
    call.failed_engine_incarnation = keys.size() > 1 ? engine.record.incarnation() : 0;
    call.failure_time = now;
    call.was_failure_a_pause = false;
  }
  last_cohort_ += 2;
  if (keys.size() != 1) return nullptr;

  IsolatedCall& call = calls_.at(keys.front());
  call.retry_time = now + kRetryDelays[std::min(call.attributed_failure_count++, kRetryDelays.size() - 1)];
  call.other_engine_time = call.retry_time;
  call.last_engine_time = TimePoint::max();
  return call.attributed_failure_count == 1 ? table_.find_rule(keys.front()) : nullptr;
}

void CallIsolator::record_engine_progress(const rules::Engine& engine) {
  const auto entry = silent_incarnations_.extract(engine.get_index());
  if (!entry || entry.mapped() != engine.record.incarnation()) return;
  std::erase_if(repins_, [&](const Repin& repin) { return repin.source_incarnation == entry.mapped(); });
  absl::erase_if(calls_, [&](const auto& key_and_call) {
    const IsolatedCall& call = key_and_call.second;
    return (call.cohort == kInitialCohort && call.source_incarnation == entry.mapped()) ||
           (call.failed_engine_name == engine.record.name() &&
            call.failure_time == failure_times_.at(call.failed_engine_name));
  });
}

bool CallIsolator::has_failed_recently(EngineIndex engine, TimePoint now) const {
  const auto entry = failure_times_.find(table_.get_engine(engine).record.name());
  return entry != failure_times_.end() && now < entry->second + kProbationTime;
}

void CallIsolator::isolate_repinned_calls(EngineIndex engine, TimePoint suspicion_time, TimePoint now) {
  for (const Repin& repin : repins_) {
    if (repin.engine == engine && repin.time < suspicion_time && suspicion_time < repin.time + kProbationTime &&
        is_pinned_to(table_.find_rule(repin.call), engine)) {
      calls_.try_emplace(repin.call, IsolatedCall{.last_engine_time = now + kInitialReturnTimeout,
                                                  .failed_engine_name = table_.get_engine(engine).record.name(),
                                                  .failure_time = now,
                                                  .source_incarnation = repin.source_incarnation});
    }
  }
}

void CallIsolator::release_calls(TimePoint now) {
  cohorts_by_engine_.clear();
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    const rules::Rule* rule = table_.find_rule(entry->first);
    IsolatedCall& call = entry->second;
    if (rule == nullptr || (rule->is_direct() && !rule->pin.is_set()) || call.start_time <= now - kProbationTime) {
      entry = calls_.erase(entry);
      continue;
    }
    if (is_running(table_, *rule)) {
      // An engine that recovers resumes its calls without a move.
      call.start_time = std::min(call.start_time, now);
      cohorts_by_engine_[rule->pin.engine] = call.cohort;
    } else if (call.failed_engine_incarnation != 0 && now < call.failure_time + kMaxPauseDuration) {
      const rules::Engine* engine = table_.find_engine(call.failed_engine_incarnation);
      call.was_failure_a_pause |= engine != nullptr && engine->record.is_up();
    }
    ++entry;
  }
  while (!repins_.empty() && repins_.front().time < now - kHistoryRetention) repins_.pop_front();
  if (!calls_.empty()) return;
  std::erase_if(failure_times_, [now](const auto& entry) { return entry.second < now - kHistoryRetention; });
}

std::vector<Move> CallIsolator::plan_moves(CapacityPlan& plan,
                                           absl::FunctionRef<bool(const rules::Engine&)> needs_repin, TimePoint now) {
  std::vector<Move> moves;
  for (const auto& [key, call] : calls_) {
    const rules::Rule* rule = table_.find_rule(key);
    if (rule != nullptr && (!rule->pin.is_set() || needs_repin(table_.get_engine(rule->pin.engine)))) {
      moves.push_back({rule});
    }
  }
  std::ranges::stable_partition(moves, [](const Move& move) { return move.rule->is_emergency; });
  for (Move& move : moves) move.engine = assign_engine(move.rule->cost, calls_.at(move.rule->get_key()), plan, now);
  return moves;
}

std::optional<EngineIndex> CallIsolator::assign_engine(std::uint32_t cost, const IsolatedCall& call, CapacityPlan& plan,
                                                       TimePoint now) {
  if (now < call.retry_time) return std::nullopt;
  const auto has_same_cohort = [&](EngineIndex engine) {
    return has_cohort(engine) && cohorts_by_engine_.at(engine) == call.cohort;
  };
  const auto has_no_cohort = [&](EngineIndex engine) { return !has_cohort(engine); };
  // The failure of an engine that may be flapping says nothing about the call.
  const auto is_conclusive = [&](EngineIndex engine) {
    return has_no_cohort(engine) && table_.get_engine(engine).record.name() != call.failed_engine_name &&
           (call.attributed_failure_count == 0 || !has_failed_recently(engine, now));
  };
  const auto has_failed_before = [&](EngineIndex engine) {
    return is_conclusive(engine) && failure_times_.contains(table_.get_engine(engine).record.name());
  };
  const auto is_unaffected = [&](const rules::Engine& engine) {
    return engine.accepts_calls() && has_no_cohort(engine.get_index());
  };
  const auto is_other_failed_engine = [&](const rules::Engine& engine) {
    return engine.accepts_calls() && engine.record.name() != call.failed_engine_name &&
           failure_times_.contains(engine.record.name());
  };
  const auto may_use_unaffected_engine = [&] {
    // After a pause, the call does not wait for an engine that is down.
    if (call.was_failure_a_pause && std::ranges::none_of(table_.get_engines(), is_other_failed_engine)) return true;
    return now >= (std::ranges::count_if(table_.get_engines(), is_unaffected) > 1 ? call.other_engine_time
                                                                                  : call.last_engine_time);
  };
  const bool may_return = plan.get_engine_count() == 1 || now >= call.other_engine_time ||
                          (call.was_failure_a_pause && !call.is_failure_repeated);
  std::optional<Allocation> allocation = plan.assign_calls(cost, 1, has_same_cohort);
  if (!allocation) allocation = plan.assign_calls(cost, 1, has_failed_before);
  if (!allocation && may_use_unaffected_engine()) allocation = plan.assign_calls(cost, 1, is_conclusive);
  if (!allocation && may_return) {
    allocation = plan.assign_calls(cost, 1, [&](EngineIndex engine) {
      return has_no_cohort(engine) && table_.get_engine(engine).record.name() == call.failed_engine_name;
    });
  }
  if (!allocation) return std::nullopt;
  cohorts_by_engine_[allocation->engine] = call.cohort;
  return allocation->engine;
}

}  // namespace pomona::placement
