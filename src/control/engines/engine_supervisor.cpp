#include "control/engines/engine_supervisor.hpp"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "rules/prefetch.hpp"

namespace pomona::control {
namespace {

// Interval between attempts to place calls that fit nowhere.
constexpr Duration kRepinRetryInterval = 30ms;
// A call that fits nowhere keeps its pin while the engine has been silent for less than this, in case it returns.
constexpr Duration kUnpinDelay = 1s;
// A call that has had no engine for this long has missed its deadline for lack of capacity. Such calls move slowly,
// which leaves CPU time to the others. See journal/random-schedules.md.
constexpr Duration kRepinDeadline = 300ms;
constexpr std::size_t kMaxOverdueLegsPerInterval = 3000;
constexpr Duration kMinMediaOutageDuration = 1s;
// An engine that is down stays in the table, so that its alert lasts, until it has restarted or is drained. Only with
// more than kMaxDownEngineCount does it expire, after kDownEngineRetention.
constexpr int kMaxDownEngineCount = 32;
constexpr Duration kDownEngineRetention = 10min;
// A drain lasts as long as the engine's record does.
constexpr Duration kDrainedEngineRetention = 24h;
// A drain moves few calls per round, so that each has its new session and anchor well within one ptime.
constexpr std::size_t kDrainBatchSize = 32;
// Refused calls move at that rate too. The failures that need no move or event are cheaper, and recur every second.
constexpr std::size_t kMaxFailuresPerRound = 512;
// An engine may take 500 ms to find that its disk stalls, and a proxy waits 2 s for the reply.
constexpr Duration kRecordingSearchTimeout = 900ms;
// An engine has accepted or refused a drained call within this time.
constexpr Duration kDrainSourceRetention = 10s;
// A re-pin gives each engine this many legs in turn. The engines then start sessions while the relay works on later
// ones, and a batch needs a message to only a few engines.
constexpr std::size_t kLegsPerTurn = 512;
// The rules of one SetPins command stay in the second-level cache from its construction until it has been applied.
constexpr std::size_t kMaxMovesPerCommand = 128;

// Returns whether `engine` takes no calls only because an operator has drained it.
bool is_drained(const rules::Engine& engine) {
  return engine.record.is_up() && engine.record.is_draining() && !engine.record.is_leaving();
}

bool was_recorded(const proto::UndoRecord& undo) {
  proto::Call previous;
  return previous.ParseFromString(undo.previous_call()) && previous.service().record();
}

}  // namespace

const rules::Engine* find_replying_engine(const rules::RuleTable& table, const dataplane::ProbeReply& reply) {
  const auto engines = table.get_engines();
  if (to_underlying(reply.engine) >= engines.size()) return nullptr;
  const rules::Engine& engine = engines[to_underlying(reply.engine)];
  return engine.record.incarnation() == to_underlying(reply.incarnation) ? &engine : nullptr;
}

void EngineSupervisor::handle_probe_reply(const dataplane::ProbeReply& reply, TimePoint now) {
  if (const rules::Engine* engine = find_replying_engine(state_.get_table(), reply)) {
    losses_.record_loss(*engine, reply.loss);
    health_.record_reply(*engine, reply.follows_lost_probe, reply.consumed_packet_count, now);
  }
}

void EngineSupervisor::finish_round(Duration probe_interval, bool may_drain, TimePoint now) {
  const bool is_repin_due = now >= next_repin_time_ && planned_moves_.empty();
  if (is_repin_due) {
    overdue_leg_count_ = 0;
    absl::erase_if(undecided_drains_, [&](rules::CallKey key) { return !is_drain_undecided(key); });
  }
  if (update_health(probe_interval, now) || is_repin_due) {
    if (overdue_leg_count_ == 0) next_repin_time_ = now + kRepinRetryInterval;
    erase_unused_engines(now);
    plan_repin(now);
  }
  finish_trials(now);
  refuse_held_updates();
  move_refused_calls(now);
  losses_.finish_round(state_.get_table().get_engines(), std::bind_front(&EngineSupervisor::is_drain_target, this),
                       probe_interval, now);
  if (may_drain) drain_engines(now);
}

bool EngineSupervisor::request_capacity(TimePoint now) {
  health_.record_capacity_shortage();
  return now < return_deadline_ ||
         std::ranges::any_of(state_.get_table().get_engines(), [&](const rules::Engine& engine) {
           return engine.accepts_calls() && links_.get_responsiveness(engine) == Responsiveness::unconfirmed;
         });
}

bool EngineSupervisor::update_health(Duration probe_interval, TimePoint now) {
  const rules::RuleTable& table = state_.get_table();
  for (const rules::Engine& engine : table.get_engines()) {
    if (!engine.is_present()) continue;
    health_.record_control_state(engine, links_.take_control_state(engine), now);
    if (!engine.record.is_up() && !engine.calls.rules.empty()) health_.record_capacity_shortage();
  }
  if (!table.get_unpinned_calls().rules.empty()) health_.record_capacity_shortage();
  const std::vector<placement::HealthChange> changes = health_.finish_round(table.get_engines(), probe_interval, now);
  for (const placement::HealthChange& change : changes) {
    const rules::Engine& engine = table.get_engine(change.engine);
    proto::EngineRecord record = engine.record;
    record.set_is_up(change.is_up);
    state_.put_engine(record);
    state_.get_transaction().events.push_back(
        {{.type = change.is_up ? Event::Type::engine_up : Event::Type::engine_down,
          .subject = record.name(),
          .cause = std::string(change.cause)}});
    if (change.is_up) continue;
    const TimePoint suspicion_time =
        health_.get_last_progress_time(engine) + config_.engine_health.get_suspicion_threshold();
    const bool is_silent = !health_.has_answered_while_suspect(engine);
    if (const rules::Rule* rule = isolator_.record_engine_failure(engine, suspicion_time, is_silent, now)) {
      report_call_event(Event::Type::call_failed, *rule, "engines fail while they run this call");
    }
  }
  publish_health(!std::ranges::all_of(changes, &placement::HealthChange::is_up), now);
  return !changes.empty();
}

void EngineSupervisor::publish_health(bool has_new_failure, TimePoint now) {
  bool has_down_engine = false;
  has_media_outage_ = state_.get_table().has_live_engine();
  for (const rules::Engine& engine : state_.get_table().get_engines()) {
    if (!engine.is_present()) continue;
    if (engine.record.is_up() || health_.is_recovering(engine)) isolator_.record_engine_progress(engine);
    links_.set_health(
        engine, engine.record.is_up() && health_.is_suspect(engine),
        health_.is_unstable(engine, now) || isolator_.has_cohort(engine.get_index()) || losses_.is_lossy(engine, now));
    has_media_outage_ &= now - health_.get_last_progress_time(engine) >= kMinMediaOutageDuration;
    has_down_engine |= !engine.record.is_up();
    if (has_new_failure || health_.is_recovering(engine)) return_deadline_ = now + config_.admission_timeout;
  }
  if (!has_down_engine) return_deadline_ = TimePoint::min();
}

std::vector<placement::Move> EngineSupervisor::assign_engines(std::vector<const rules::Rule*> calls,
                                                              placement::CapacityPlan& plan, TimePoint now) {
  std::erase_if(calls, [&](const rules::Rule* rule) { return isolator_.is_isolated(*rule); });
  const std::vector<bool> is_target =
      placement::select_repin_targets(state_.get_table().get_engines(), plan.get_displaced_cost(),
                                      [&](const rules::Engine& engine) { return links_.is_reconciled(engine); });
  std::vector<placement::Move> moves = placement::plan_moves(calls, plan, [&](EngineIndex engine) {
    return is_target[to_underlying(engine)] && !isolator_.has_failed_recently(engine, now) &&
           links_.get_responsiveness(state_.get_table().get_engine(engine)) != Responsiveness::late;
  });
  for (const placement::Move& move :
       isolator_.plan_moves(plan, std::bind_front(&EngineSupervisor::needs_repin, this), now)) {
    moves.insert(move.rule->is_emergency ? moves.begin() : moves.end(), move);
  }
  return moves;
}

Duration EngineSupervisor::get_silence(const rules::Rule& rule, TimePoint now) const {
  if (!rule.pin.is_set()) return Duration::max();
  return now - health_.get_last_progress_time(state_.get_table().get_engine(rule.pin.engine));
}

void EngineSupervisor::assign_drained_engines(std::span<placement::Move> moves, TimePoint now) const {
  const rules::RuleTable& table = state_.get_table();
  for (const rules::Engine& engine : table.get_engines()) {
    if (!is_drained(engine)) continue;
    std::uint64_t load = engine.calls.load;
    for (placement::Move& move : moves) {
      const rules::Rule& rule = *move.rule;
      if (move.engine || load + rule.cost > engine.record.quota() || get_silence(rule, now) < kUnpinDelay) continue;
      // A new or direct call loses no audio if its request is refused.
      const proto::UndoRecord* undo = table.find_undo_record(rule.get_first_slot());
      if (rule.is_direct() || (undo != nullptr && undo->previous_call().empty()) || isolator_.is_isolated(rule))
        continue;
      move.engine = engine.get_index();
      load += rule.cost;
    }
  }
}

void EngineSupervisor::plan_repin(TimePoint now) {
  finish_repin();
  isolator_.release_calls(now);
  const rules::RuleTable& table = state_.get_table();
  placement::CapacityPlan plan(table.get_engines());
  std::vector<const rules::Rule*> calls;
  const auto has_fallback_room = [](const rules::Engine& engine) {
    return is_drained(engine) && engine.calls.load < engine.record.quota();
  };
  if (plan.get_free_cost() > 0 || std::ranges::any_of(table.get_engines(), has_fallback_room))
    calls.assign(table.get_unpinned_calls().rules.begin(), table.get_unpinned_calls().rules.end());
  std::vector<std::string> engine_names;
  TimePoint failure_time = now;
  for (const rules::Engine& engine : table.get_engines()) {
    if (engine.calls.rules.empty() || !needs_repin(engine)) continue;
    calls.insert(calls.end(), engine.calls.rules.begin(), engine.calls.rules.end());
    engine_names.push_back(engine.record.name());
    failure_time = std::min(failure_time, health_.get_last_progress_time(engine));
  }
  if (calls.empty()) return;

  std::vector<placement::Move> moves = assign_engines(std::move(calls), plan, now);
  assign_drained_engines(moves, now);
  repin_event_ = {{.type = Event::Type::repin,
                   .subject = absl::StrJoin(engine_names, ","),
                   .cause = engine_names.empty() ? "capacity_available" : "engine_down"},
                  failure_time};
  queue_moves(moves, now);
}

bool EngineSupervisor::admit_move(const placement::Move& move, TimePoint now) {
  const Duration silence = get_silence(*move.rule, now);
  // An engine that a call has stalled recovers only without that call.
  const bool keeps_pin = silence < kUnpinDelay && !isolator_.is_isolated(*move.rule);
  if (!move.engine && (!move.rule->pin.is_set() || keeps_pin)) return false;
  if (silence <= kRepinDeadline) return true;
  if (overdue_leg_count_ >= kMaxOverdueLegsPerInterval) return false;
  overdue_leg_count_ += move.rule->get_engine_legs().size();
  return true;
}

void EngineSupervisor::queue_moves(std::span<const placement::Move> moves, TimePoint now) {
  const rules::RuleTable& table = state_.get_table();
  // Element 0 has the moves of emergency calls, and the others those of one turn of one engine each.
  std::vector<std::vector<PlannedMove>> turns(1);
  std::vector<PlannedMove> unpinning_moves;
  // By EngineIndex: the element of `turns` that is being filled, and its number of legs.
  std::vector<std::pair<std::size_t, std::size_t>> open_turns(table.get_engines().size(), {0, kLegsPerTurn});
  const auto select_turn = [&](const placement::Move& move) -> std::vector<PlannedMove>& {
    if (move.rule->is_emergency) return turns.front();
    if (!move.engine) return unpinning_moves;
    auto& [index, leg_count] = open_turns[to_underlying(*move.engine)];
    if (leg_count >= kLegsPerTurn) {
      index = turns.size();
      leg_count = 0;
      turns.emplace_back();
    }
    leg_count += move.rule->get_engine_legs().size();
    return turns[index];
  };
  const auto prefetch_legs = [](const placement::Move& move) {
    prefetch_line(&move.rule->pin);
    prefetch_line(&move.rule->legs);
  };
  process_with_prefetch(moves, prefetch_legs, [&](const placement::Move& move) {
    if (!admit_move(move, now)) return;
    select_turn(move).push_back({move.rule->pin, move.rule->get_first_slot(), move.engine,
                                 move.engine && is_drained(table.get_engine(*move.engine))});
  });
  if (!turns.front().empty()) planned_moves_.push_back(std::move(turns.front()));
  std::ranges::move(turns | std::views::drop(1), std::back_inserter(planned_moves_));
  if (!unpinning_moves.empty()) planned_moves_.push_back(std::move(unpinning_moves));
}

std::size_t EngineSupervisor::execute_planned_moves(std::size_t max_leg_count, TimePoint now) {
  if (planned_moves_.empty()) return 0;
  std::size_t leg_count = 0;
  while (!planned_moves_.empty() && leg_count < max_leg_count) {
    const std::span<const PlannedMove> turn = std::span(planned_moves_.front()).subspan(executed_move_count_);
    const std::size_t count = std::min({turn.size(), kMaxMovesPerCommand, max_leg_count - leg_count});
    const std::vector<placement::Move> moves = list_valid_moves(turn.first(count));
    for (const placement::Move& move : moves) leg_count += move.rule->get_engine_legs().size();
    repin_event_.event.call_count += execute_moves(moves, now);
    executed_move_count_ = count < turn.size() ? executed_move_count_ + count : 0;
    if (executed_move_count_ == 0) planned_moves_.pop_front();
  }
  if (planned_moves_.empty()) finish_repin();
  return leg_count;
}

std::vector<placement::Move> EngineSupervisor::list_valid_moves(std::span<const PlannedMove> planned_moves) {
  const rules::RuleTable& table = state_.get_table();
  std::vector<std::uint64_t> added_loads(table.get_engines().size());
  std::vector<placement::Move> moves;
  moves.reserve(planned_moves.size());
  rules::process_with_rule_prefetch(
      table, planned_moves, std::mem_fn(&PlannedMove::slot), [&](const PlannedMove& move) {
        const auto& [previous_pin, slot, index, is_fallback] = move;
        const rules::Rule* rule = table.find_rule(slot);
        if (rule == nullptr || rule->pin != previous_pin || rule->get_first_slot() != slot) return;
        if (!previous_pin.is_set() && rule->is_direct()) return;
        // After a false failure, the remaining calls already have audio again.
        if (previous_pin.is_set() && health_.is_recovering(table.get_engine(previous_pin.engine))) return;
        if (index) {
          // A new call or a lower quota may have taken the room since the plan. The next round then plans again.
          const rules::Engine& engine = table.get_engine(*index);
          std::uint64_t& added_load = added_loads[to_underlying(*index)];
          if (!(engine.accepts_calls() || (is_fallback && is_drained(engine))) ||
              engine.calls.load + added_load + rule->cost > engine.record.quota()) {
            next_repin_time_ = TimePoint::min();
            return;
          }
          added_load += rule->cost;
        }
        moves.push_back({rule, index});
      });
  return moves;
}

void EngineSupervisor::finish_repin() {
  planned_moves_.clear();
  executed_move_count_ = 0;
  if (repin_event_.event.call_count > 0) state_.get_transaction().events.push_back(std::exchange(repin_event_, {}));
}

void EngineSupervisor::record_drain_source(const rules::Rule& rule, const rules::Engine& source, TimePoint now) {
  drain_sources_[rule.get_key()] = {source.record.incarnation(), rule.version};
  undecided_drains_.insert(rule.get_key());
  last_drain_time_ = now;
}

const rules::Engine* EngineSupervisor::find_drain_source(const rules::Rule& rule) const {
  const auto entry = drain_sources_.find(rule.get_key());
  if (entry == drain_sources_.end()) return nullptr;
  if (entry->second.call_version != rule.version && !undecided_drains_.contains(rule.get_key())) return nullptr;
  const rules::Engine* engine = state_.get_table().find_engine(entry->second.engine_incarnation);
  return engine != nullptr && engine->record.is_up() ? engine : nullptr;
}

bool EngineSupervisor::is_drain_undecided(rules::CallKey key) const {
  const rules::Rule* rule = state_.get_table().find_rule(key);
  if (rule == nullptr || !rule->pin.is_set() || refusals_.is_final(*rule)) return false;
  const rules::Engine* source = find_drain_source(*rule);
  return source != nullptr && source->get_index() != rule->pin.engine &&
         (sessions_.awaits_receipt(rule->pin, rule->revision) || sessions_.is_pending(rule->pin));
}

std::vector<std::int32_t> EngineSupervisor::compute_call_count_offsets() const {
  std::vector<std::int32_t> offsets(state_.get_table().get_engines().size());
  for (const rules::CallKey key : undecided_drains_) {
    if (!is_drain_undecided(key)) continue;
    const rules::Rule& rule = *state_.get_table().find_rule(key);
    ++offsets[find_drain_source(rule)->record.index()];
    --offsets[to_underlying(rule.pin.engine)];
  }
  return offsets;
}

void EngineSupervisor::refuse_held_updates() {
  for (const rules::Rule* rule : sessions_.list_held_calls()) {
    if (sessions_.get_trials().contains(rule->get_key()) || refusals_.is_final(*rule)) continue;
    proto::SessionFailure failure;
    failure.set_pin_token(to_underlying(rule->pin.token));
    failure.set_first_leg_slot(to_underlying(rule->get_first_slot()));
    failure.set_reason("its engine lacks the capacity for the update, or cannot play media");
    failures_.add_failure(failure);
  }
}

// A call that no other engine can take returns to one on which it had audio, or to the source of its drain. Otherwise
// it stays where it is, and its engine keeps trying. If it still has no audio then, it tries every draining engine,
// because a re-pin or a takeover leaves no drain source. By then the request that caused the refusal has been undone.
void EngineSupervisor::move_refused_calls(TimePoint now) {
  refusals_.remove_old_entries(now);
  if (failures_.is_empty()) return;
  const rules::RuleTable& table = state_.get_table();
  const auto engines = table.get_engines();
  placement::CapacityPlan plan(engines);
  std::map<std::string, std::vector<placement::Move>> moves_by_engine_name;
  std::map<EngineIndex, std::uint64_t> returned_loads;
  for (std::size_t count = 0, action_count = 0; count < kMaxFailuresPerRound && action_count < kDrainBatchSize;
       ++count) {
    const std::optional<FailureQueue::Failure> failure = failures_.take_failure();
    if (!failure) break;
    const rules::Rule* rule = failure->rule;
    const rules::Engine& engine = table.get_engine(rule->pin.engine);
    const proto::EngineRecord& record = engine.record;
    const bool is_repeated = refusals_.is_final(*rule);
    RefusalHistory::Entry& history =
        refusals_.record_refusal(*rule, table.get_engine(failure->engine), failure->reason, now);
    sessions_.end_trial(rule->get_key());
    const proto::UndoRecord* undo = table.find_undo_record(rule->get_first_slot());
    const bool has_audio = is_recording_error(failure->reason);
    const bool is_search_overdue =
        has_audio && now >= history.first_refusal_time + kRecordingSearchTimeout && undo != nullptr;
    const auto get_severity = [&](EngineIndex index) {
      const rules::Engine& other = table.get_engine(index);
      const bool cannot_record = has_audio && (is_search_overdue || failures_.fails_recordings(other));
      return std::max(history.get_severity(other),
                      cannot_record ? RefusalHistory::Severity::no_recording : RefusalHistory::Severity::none);
    };
    const auto is_untried = [&](EngineIndex index) { return get_severity(index) == RefusalHistory::Severity::none; };
    const auto is_better = [&](EngineIndex index) { return get_severity(index) < get_severity(rule->pin.engine); };
    auto allocation = plan.assign_calls(rule->call, rule->cost, 1, is_untried);
    if (!allocation) allocation = plan.assign_calls(rule->cost, 1, is_better);
    const rules::Engine* source = find_drain_source(*rule);
    const bool stays_silent = is_repeated && !has_audio;
    const auto is_fallback = [&](const rules::Engine& other) {
      return (&other == source || stays_silent) && other.record.is_up() && other.is_emptying() &&
             is_better(other.get_index()) &&
             other.calls.load + returned_loads[other.get_index()] + rule->cost <= other.record.quota();
    };
    const bool is_update = undo != nullptr && !undo->previous_call().empty();
    if (allocation && is_update && (!has_audio || (!rule->is_direct() && !was_recorded(*undo)))) {
      sessions_.start_trial(*rule, {allocation->engine, tokens_.generate_pin_token()}, /*checks_recording=*/has_audio);
      // The refusal is not final.
      history.pin = {};
    } else if (allocation) {
      history.has_returned = source != nullptr && source->get_index() == allocation->engine;
      if (engine.is_emptying()) record_drain_source(*rule, engine, now);
      moves_by_engine_name[record.name()].push_back({rule, allocation->engine});
    } else if (const auto fallback = std::ranges::find_if(engines, is_fallback); fallback != engines.end()) {
      history.has_returned = true;
      returned_loads[fallback->get_index()] += rule->cost;
      moves_by_engine_name[record.name()].push_back({rule, fallback->get_index()});
    } else if (!std::exchange(history.is_reported, true)) {
      report_call_event(Event::Type::call_failed, *rule, failure->reason);
    } else {
      continue;
    }
    ++action_count;
  }
  for (const auto& [name, moves] : moves_by_engine_name) {
    const std::size_t call_count = execute_moves(moves, now);
    state_.get_transaction().events.push_back(
        {{.type = Event::Type::repin, .subject = name, .cause = "session_failure", .call_count = call_count}});
  }
}

void EngineSupervisor::finish_trials(TimePoint now) {
  const rules::RuleTable& table = state_.get_table();
  for (auto entry = sessions_.get_trials().begin(); entry != sessions_.get_trials().end();) {
    const auto [key, trial] = *entry++;
    const rules::Rule* rule = table.find_rule(key);
    const rules::Engine& target = table.get_engine(trial.pin.engine);
    const bool is_needed = rule != nullptr && trial.is_for(*rule) && target.accepts_calls() &&
                           table.find_undo_record(rule->get_first_slot()) != nullptr;
    if (is_needed && (sessions_.awaits_receipt(trial.pin, trial.revision) || sessions_.is_pending(trial.pin))) continue;
    sessions_.end_trial(key);
    // The call's own engine repeats its refusal, which starts the next trial.
    if (!is_needed || target.calls.load + rule->cost > target.record.quota()) continue;
    const rules::Engine& source = table.get_engine(rule->pin.engine);
    if (source.is_emptying()) record_drain_source(*rule, source, now);
    execute_moves(std::array{placement::Move{rule, trial.pin.engine}}, now);
    state_.get_transaction().events.push_back(
        {{.type = Event::Type::repin, .subject = source.record.name(), .cause = "session_failure", .call_count = 1}});
  }
}

void EngineSupervisor::add_engine_errors(std::span<CallRecord> calls, TimePoint now) const {
  if (refusals_.is_empty()) return;
  for (CallRecord& call : calls) call.engine_error = refusals_.find_reason(*state_.get_table().find_rule(call.id), now);
}

bool EngineSupervisor::is_drain_target(const rules::Engine& engine) const {
  return engine.accepts_calls() && links_.get_responsiveness(engine) == Responsiveness::prompt;
}

std::vector<placement::Move> EngineSupervisor::plan_drain(const rules::Engine& source,
                                                          std::span<rules::Rule* const> calls) const {
  const rules::RuleTable& table = state_.get_table();
  const auto is_target = [&](EngineIndex index) {
    const rules::Engine& target = table.get_engine(index);
    return source.is_emptying() || (is_drain_target(target) && losses_.compute_advantage(target, source) > 0);
  };
  placement::CapacityPlan plan(table.get_engines());
  std::vector<const rules::Rule*> refused_calls;
  std::vector<const rules::Rule*> other_calls;
  for (const rules::Rule* rule : calls) {
    // A call that has no audio on `source`, or whose `source` is about to stop, loses nothing by moving.
    const bool needs_other_target = !source.record.is_leaving() && refusals_.contains(*rule) &&
                                    refusals_.get_severity(source, *rule) != RefusalHistory::Severity::no_audio;
    (needs_other_target ? refused_calls : other_calls).push_back(rule);
  }
  std::vector<placement::Move> moves = placement::plan_moves(other_calls, plan, is_target);
  std::erase_if(moves, [&](const placement::Move& move) { return !move.engine || !is_target(*move.engine); });
  for (const rules::Rule* rule : refused_calls) {
    const auto allocation = plan.assign_calls(rule->cost, 1, [&](EngineIndex index) {
      return is_target(index) &&
             refusals_.get_severity(table.get_engine(index), *rule) <= refusals_.get_severity(source, *rule);
    });
    if (allocation) moves.push_back({rule, allocation->engine});
  }
  return moves;
}

void EngineSupervisor::drain_engines(TimePoint now) {
  if (now >= last_drain_time_ + kDrainSourceRetention) drain_sources_.clear();
  const auto engines = state_.get_table().get_engines();
  for (const rules::Engine& engine : engines) {
    const std::vector<rules::Rule*>& rules = engine.calls.rules;
    if (!engine.record.is_up() || rules.empty()) continue;
    if (!engine.is_emptying() && !losses_.needs_drain(engine)) continue;
    drain_offset_ = (drain_offset_ + kDrainBatchSize) % rules.size();
    const std::size_t batch_size = std::min(kDrainBatchSize, rules.size());
    std::vector<placement::Move> moves =
        plan_drain(engine, std::span(rules).subspan(std::min(drain_offset_, rules.size() - batch_size), batch_size));
    drain_window_.admit_moves(moves, std::bind_front(&EngineSupervisor::is_drain_undecided, this), now);
    for (const placement::Move& move : moves) {
      record_drain_source(*move.rule, engine, now);
      // The call cannot return, so it tries every other engine again.
      if (engine.record.is_leaving()) refusals_.remove_entry(*move.rule);
    }
    std::size_t& call_count = drained_call_counts_[engine.get_index()];
    call_count += execute_moves(moves, now);
    if (!rules.empty()) continue;
    state_.get_transaction().events.push_back({{.type = Event::Type::repin,
                                                .subject = engine.record.name(),
                                                .cause = engine.is_emptying() ? "drain" : "lossy_media",
                                                .call_count = std::exchange(call_count, 0)}});
  }
}

void EngineSupervisor::erase_unused_engines(TimePoint now) {
  // Pending session changes name their engines by index, which an erasure would free for reuse.
  sessions_.encode_changes();
  const auto engines = state_.get_table().get_engines();
  const auto is_down = [](const rules::Engine& engine) { return engine.is_present() && !engine.record.is_up(); };
  for (const rules::Engine& engine : engines) {
    if (!engine.is_present() || !engine.calls.rules.empty()) continue;
    const Duration retention = engine.record.is_draining() ? kDrainedEngineRetention : kDownEngineRetention;
    const auto is_expired = [&] {
      return now - health_.get_last_progress_time(engine) >= retention &&
             (engine.is_emptying() || std::ranges::count_if(engines, is_down) > kMaxDownEngineCount);
    };
    const bool is_gone =
        !engine.record.is_up() && !links_.is_connected(engine) && (is_expired() || links_.is_replaced(engine.record));
    if (is_gone || (engine.record.quota() == 0 && !engine.record.is_draining())) {
      state_.execute_command([&](proto::Command& command) { command.set_erase_engine(engine.record.index()); });
    }
  }
}

std::size_t EngineSupervisor::execute_moves(std::span<const placement::Move> moves, TimePoint now) {
  if (moves.empty()) return 0;
  std::size_t pinned_count = 0;
  state_.execute_command([&](proto::Command& command) {
    proto::SetPins& pins = *command.mutable_set_pins();
    for (const placement::Move& move : moves) {
      isolator_.record_move(move, now);
      pins.add_slots(to_underlying(move.rule->get_first_slot()));
      pins.add_engines(to_underlying(move.engine.value_or(EngineIndex{})));
      pins.add_pin_tokens(to_underlying(move.engine ? tokens_.generate_pin_token() : PinToken::none));
      if (move.engine) {
        ++pinned_count;
      } else {
        report_call_event(Event::Type::call_unpinned, *move.rule,
                          isolator_.is_isolated(*move.rule) ? "isolated" : "no_capacity");
      }
    }
  });
  return pinned_count;
}

void EngineSupervisor::report_call_event(Event::Type type, const rules::Rule& rule, std::string cause) {
  state_.get_transaction().events.push_back(
      {{.type = type, .subject = std::string(rule.get_id()), .cause = std::move(cause), .call_count = 1}});
}

}  // namespace pomona::control
