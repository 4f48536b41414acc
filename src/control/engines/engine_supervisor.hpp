#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "control/engines/drain_window.hpp"
#include "control/engines/engine_losses.hpp"
#include "control/engines/engine_sessions.hpp"
#include "control/engines/failure_queue.hpp"
#include "control/engines/refusal_history.hpp"
#include "control/table/token_generator.hpp"
#include "placement/call_isolator.hpp"

namespace pomona::control {

// Returns nullptr if `reply` is from an incarnation that `table` does not have.
const rules::Engine* find_replying_engine(const rules::RuleTable& table, const dataplane::ProbeReply& reply);

// On the active, for one epoch: probes the engines, records their health in the table, and moves calls off those that
// are down, draining or lossy.
class EngineSupervisor {
 public:
  EngineSupervisor(const Config& config, ReplicatedTable& state, EngineLinks& links, EngineSessions& sessions,
                   TokenGenerator& tokens)
      : config_(config),
        state_(state),
        links_(links),
        sessions_(sessions),
        tokens_(tokens),
        health_(config.engine_health) {}

  void inherit_observations(const placement::HealthMonitor& standby) { health_.inherit_observations(standby); }
  void handle_probe_reply(const dataplane::ProbeReply& reply, TimePoint now);
  void handle_session_failure(const proto::SessionFailure& report) { failures_.add_failure(report); }
  // Called once per `probe_interval`. Without `may_drain`, a call leaves only an engine that is down or refuses it.
  void finish_round(Duration probe_interval, bool may_drain, TimePoint now);
  // Called for a request that found no capacity. Returns whether it should wait for an engine that is unconfirmed, has
  // only just gone down, or is recovering; such a recovery is shortened.
  bool request_capacity(TimePoint now);

  // Sets the engine_error of `calls`, which must exist.
  void add_engine_errors(std::span<CallRecord> calls, TimePoint now) const;
  // Returns the reason if the engine of `rule` refuses it, and no other engine is left to try.
  std::optional<std::string> find_final_refusal(const rules::Rule& rule, TimePoint now) const {
    return refusals_.find_reason(rule, now);
  }

  // Returns what to add to each engine's number of rules, by EngineIndex, so that a drained call counts for its source
  // for as long as it may return there.
  std::vector<std::int32_t> compute_call_count_offsets() const;
  // Returns whether no engine has processed this relay's media for a second. The table then still lists them as up.
  bool has_media_outage() const { return has_media_outage_; }
  // Returns whether an engine has recently refused the session of a call.
  bool has_refused_calls() const { return !refusals_.is_empty(); }
  const EngineLosses& get_losses() const { return losses_; }
  bool has_planned_moves() const { return !planned_moves_.empty(); }
  // Returns whether `engine` has calls, and is down because its media is silent.
  bool has_silent_calls(const rules::Engine& engine) const {
    return !engine.calls.rules.empty() && !engine.record.is_up() && health_.is_suspect(engine);
  }
  // Executes the next moves of a re-pin until they have `max_leg_count` legs. Returns their number of legs.
  std::size_t execute_planned_moves(std::size_t max_leg_count, TimePoint now);

 private:
  // It names no Rule, because the call may end before its turn.
  struct PlannedMove {
    rules::Pin previous_pin;
    LegSlot slot{};
    std::optional<EngineIndex> engine;
    // Otherwise a drain of `engine` makes the move obsolete.
    bool is_fallback = false;
  };

  struct DrainSource {
    std::uint64_t engine_incarnation = 0;
    std::uint32_t call_version = 0;
  };

  // Returns whether any engine changed.
  bool update_health(Duration probe_interval, TimePoint now);
  // Tells the links which engines are suspect, and updates return_deadline_.
  void publish_health(bool has_new_failure, TimePoint now);
  // Refuses each update that is withheld from its engine, in that engine's place, which starts the trials.
  void refuse_held_updates();
  void move_refused_calls(TimePoint now);
  // Ends the trials that are obsolete or accepted, and moves the calls of the latter.
  void finish_trials(TimePoint now);
  // Gives an engine that the operator has drained to those of `moves` whose calls have waited long for another.
  void assign_drained_engines(std::span<placement::Move> moves, TimePoint now) const;
  // Returns for how long `rule`, which needs an engine, has had none.
  Duration get_silence(const rules::Rule& rule, TimePoint now) const;
  void record_drain_source(const rules::Rule& rule, const rules::Engine& source, TimePoint now);
  // Returns the engine from which a drain has recently taken `rule`, if it is up. An update ends that, unless the
  // drain is undecided.
  const rules::Engine* find_drain_source(const rules::Rule& rule) const;
  // Returns whether the call has left its drain source, and no engine has accepted or finally refused it since.
  bool is_drain_undecided(rules::CallKey key) const;
  bool needs_repin(const rules::Engine& engine) const {
    return !engine.record.is_up() && !health_.is_recovering(engine);
  }
  // Returns the moves of `calls`, which need an engine, with emergency calls first.
  std::vector<placement::Move> assign_engines(std::vector<const rules::Rule*> calls, placement::CapacityPlan& plan,
                                              TimePoint now);
  // Replaces planned_moves_.
  void plan_repin(TimePoint now);
  // Returns whether `move` is due, and counts it if its call is overdue.
  bool admit_move(const placement::Move& move, TimePoint now);
  // Fills planned_moves_ with those of `moves` that are due.
  void queue_moves(std::span<const placement::Move> moves, TimePoint now);
  // Omits the moves that have become obsolete since the plan, or no longer fit.
  std::vector<placement::Move> list_valid_moves(std::span<const PlannedMove> planned_moves);
  // Drops the remaining moves, and reports those that were executed.
  void finish_repin();
  // Returns whether `engine` could take the calls of a lossy one.
  bool is_drain_target(const rules::Engine& engine) const;
  // Returns the moves of those `calls` of `source` that fit on an engine which has not refused them.
  std::vector<placement::Move> plan_drain(const rules::Engine& source, std::span<rules::Rule* const> calls) const;
  void drain_engines(TimePoint now);
  void erase_unused_engines(TimePoint now);
  // Returns the number of calls that got an engine.
  std::size_t execute_moves(std::span<const placement::Move> moves, TimePoint now);
  void report_call_event(Event::Type type, const rules::Rule& rule, std::string cause);

  const Config& config_;
  ReplicatedTable& state_;
  EngineLinks& links_;
  EngineSessions& sessions_;
  TokenGenerator& tokens_;
  placement::HealthMonitor health_;
  placement::CallIsolator isolator_{state_.get_table()};
  FailureQueue failures_{state_, sessions_};
  RefusalHistory refusals_;
  EngineLosses losses_;
  // Until then an engine that is down may be about to return.
  TimePoint return_deadline_ = TimePoint::min();
  bool has_media_outage_ = false;
  TimePoint next_repin_time_;
  // Of the overdue calls whose move was planned in the interval that ends then.
  std::size_t overdue_leg_count_ = 0;
  // In the order of their execution. No element is empty.
  std::deque<std::vector<PlannedMove>> planned_moves_;
  // Of the first element.
  std::size_t executed_move_count_ = 0;
  // Describes the re-pin of planned_moves_, and counts its calls.
  PendingEvent repin_event_;
  // Hops through the calls of a draining engine, so that some that fit nowhere do not block the rest.
  std::size_t drain_offset_ = 0;
  DrainWindow drain_window_;
  std::map<EngineIndex, std::size_t> drained_call_counts_;
  absl::btree_map<rules::CallKey, DrainSource> drain_sources_;
  // The keys of drain_sources_ for which is_drain_undecided may still hold.
  absl::btree_set<rules::CallKey> undecided_drains_;
  TimePoint last_drain_time_;
};

}  // namespace pomona::control
