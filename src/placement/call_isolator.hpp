#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "placement/capacity_plan.hpp"
#include "rules/rule_table.hpp"

namespace pomona::placement {

// Keeps a call that makes its engine fail from being re-pinned to every engine in turn (docs/design/placement.md).
//
// A call is isolated once it has left a failed engine, and its next engine fails within kProbationTime. Isolated calls
// form cohorts. An engine runs one cohort at a time, and each further failure halves that cohort. This state is not
// replicated, so a new active starts over.
class CallIsolator {
 public:
  // A call that has run on an engine for this long does not count as a cause of its failure.
  static constexpr Duration kProbationTime = 2s;

  explicit CallIsolator(const rules::RuleTable& table) : table_(table) {}

  // Called before `move` changes the table.
  void record_move(const Move& move, TimePoint now);
  // Called when `engine` goes down. It had stopped by `suspicion_time`, so no call that arrived later is a cause.
  // Returns the call that this failure identifies as the cause, or null.
  // `is_silent` means that it answers nothing at all, so it has crashed or is paused.
  const rules::Rule* record_engine_failure(const rules::Engine& engine, TimePoint suspicion_time, bool is_silent,
                                           TimePoint now);
  // Called while `engine` makes progress. If it had been silent, its process or link was paused, which no call causes.
  // That failure then counts against no call.
  void record_engine_progress(const rules::Engine& engine);
  // Ends the isolation of the calls that have ended or completed their probation.
  void release_calls(TimePoint now);

  // Returns a move for each isolated call that is unpinned, or whose engine `needs_repin`. One without an engine means
  // that the call has to wait.
  std::vector<Move> plan_moves(CapacityPlan& plan, absl::FunctionRef<bool(const rules::Engine&)> needs_repin,
                               TimePoint now);

  bool is_isolated(const rules::Rule& rule) const { return !calls_.empty() && calls_.contains(rule.get_key()); }
  // Other calls should avoid such an engine.
  bool has_cohort(EngineIndex engine) const { return cohorts_by_engine_.contains(engine); }
  // Likewise if it has failed within kProbationTime, because its next failure would isolate them.
  bool has_failed_recently(EngineIndex engine, TimePoint now) const;

 private:
  using CohortId = std::uint64_t;
  // Of all calls that have seen no failure since their isolation.
  static constexpr CohortId kInitialCohort = 0;

  struct IsolatedCall {
    CohortId cohort = kInitialCohort;
    // Of the failures at which it was its engine's only isolated call.
    std::size_t attributed_failure_count = 0;
    // When it began to run on its engine. TimePoint::max() while it does not run.
    TimePoint start_time = TimePoint::max();
    // The earliest times at which it may move to an engine in failure_times_, to any other, and to the last one without
    // a cohort.
    TimePoint retry_time = TimePoint::min();
    TimePoint other_engine_time = TimePoint::min();
    TimePoint last_engine_time;
    // Of the engine that failed last while it ran this call.
    std::string failed_engine_name;
    TimePoint failure_time;
    // Of the Repin that led to its isolation.
    std::uint64_t source_incarnation = 0;
    // The rest describes the failure that has halved its cohort. The incarnation is 0 if there is none.
    std::uint64_t failed_engine_incarnation = 0;
    // The same engine had also failed before that.
    bool is_failure_repeated = false;
    // The engine was up again within kMaxPauseDuration, without a restart.
    bool was_failure_a_pause = false;
  };

  struct Repin {
    TimePoint time;
    rules::CallKey call{};
    EngineIndex engine{};
    // 0 if the call was unpinned.
    std::uint64_t source_incarnation = 0;
  };

  void isolate_repinned_calls(EngineIndex engine, TimePoint suspicion_time, TimePoint now);
  std::optional<EngineIndex> assign_engine(std::uint32_t cost, const IsolatedCall& call, CapacityPlan& plan,
                                           TimePoint now);

  const rules::RuleTable& table_;
  // The recent moves of calls that had lost their engine, oldest first.
  std::deque<Repin> repins_;
  absl::btree_map<rules::CallKey, IsolatedCall> calls_;
  std::map<EngineIndex, CohortId> cohorts_by_engine_;
  CohortId last_cohort_ = kInitialCohort;
  // By engine name, which outlasts a restart. No entry expires while a call is isolated.
  std::map<std::string, TimePoint> failure_times_;
  // By engine index: the incarnation that was silent at its last failure and has not resumed.
  std::map<EngineIndex, std::uint64_t> silent_incarnations_;
};

}  // namespace pomona::placement
