#include "tests/verdict/fake_run.hpp"

namespace pomona::lab {
namespace {

using CallCheck = FakeRun;

TEST_F(CallCheck, FailsWithoutEvidence) { EXPECT_FALSE(judge_records().passed); }

TEST_F(CallCheck, CountsEachDefectOfTheApi) {
  using enum CallDefect;
  for (const CallDefect defect :
       {unanswered_request, unexpected_response, call_not_found, endpoints_changed, call_revived}) {
    start_call().record->defect = defect;
  }
  advance_time(1s);
  EXPECT_EQ(count_violations(), (Violations{.lost_calls = 2, .unanswered_requests = 1, .wrong_responses = 2}));
}

TEST_F(CallCheck, CountsAnAcknowledgedCallThatReachesNoEngine) {
  acknowledge_call(prepare_call({.interval_us = 4'000'000}, LegSlot{}));
  advance_time(200ms);
  EXPECT_EQ(count_violations(), Violations{.lost_calls = 1});
}

TEST_F(CallCheck, CountsACallOnAnotherEngineThanAcknowledged) {
  start_call().record->engine_index = 1;
  advance_time(1s);
  EXPECT_EQ(count_violations(), Violations{.wrong_engine_packets = 1});
}

TEST_F(CallCheck, CountsALoadAboveCapacity) {
  start_call({.cost = kEngineCapacity - 1});
  FakeCall& call = start_call();
  advance_time(1s);
  end_call(call);
  start_call();
  EXPECT_EQ(count_violations(), Violations{});
  FakeCall& excess_call = start_call();
  advance_time(1ms);
  end_call(excess_call);
  EXPECT_EQ(count_violations(), Violations{.capacity_overruns = 1});
}

TEST_F(CallCheck, JustifiesARefusalOnlyNearCapacity) {
  // The threshold is 95% of two engines.
  start_call({.cost = 100}, 0);
  start_call({.cost = 89}, 1);
  add_call_record({}, SetupOutcome::refused);
  advance_time(1s);
  start_call({}, 2);
  add_call_record({}, SetupOutcome::refused);
  const Report report = judge_records();
  EXPECT_EQ(report.setups.refused, 2U);
  EXPECT_EQ(report.violations, Violations{.unjustified_refusals = 1});
}

TEST_F(CallCheck, JustifiesARefusalByAFailureDomainOnlyIfTheScenarioHasOne) {
  plan.scenario.cluster.engines_per_failure_domain = 2;
  start_call({.cost = 94}, 0);
  add_call_record({}, SetupOutcome::refused);
  advance_time(1s);
  start_call({}, 1);
  add_call_record({}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 1});
  plan.scenario.cluster.engines_per_failure_domain = 1;
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 2});
}

TEST_F(CallCheck, CountsAReturningEngineAsLiveAfterFiveSeconds) {
  start_call({.cost = 95});
  apply_fault(FaultAction::pause, plan.engines[2], 300ms, 1s);
  advance_time(5900ms);
  add_call_record({}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{});
  add_call_record({}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 1});
}

TEST_F(CallCheck, JustifiesARefusalInsideAWindow) {
  plan.scenario.refusal_windows_s = {{0.5, 1.5}};
  for (int count = 0; count < 3; ++count) {
    add_call_record({}, SetupOutcome::refused);
    advance_time(1s);
  }
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 2});
}

TEST_F(CallCheck, OverloadWindowJustifiesNoRefusalOfAnEmergencyCall) {
  plan.scenario.overload_windows_s = {{0, 1}};
  add_call_record({}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{});
  add_call_record({.is_emergency = true}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 1});
}

TEST_F(CallCheck, WindowUntilTheEndCoversARequestJustAfterIt) {
  advance_time(1s);
  CallRecord& record = add_call_record({}, SetupOutcome::refused);
  record.request_time += 2ms;
  record.response_time += 510ms;
  plan.scenario.refusal_windows_s = {{0.5, 1}};
  EXPECT_EQ(count_violations(), Violations{});
  plan.scenario.refusal_windows_s = {{0.5, 0.99}};
  EXPECT_EQ(judge_run(plan, log).violations, Violations{.unjustified_refusals = 1});
}

TEST_F(CallCheck, RequiresAStandbyFiveSecondsAfterItsRelayIsAvailable) {
  log.unlisted_periods.push_back({&get_relay(), now});
  apply_fault(FaultAction::restart, get_relay(), 0ms, 3s);
  advance_time(7900ms);
  EXPECT_EQ(count_violations(), Violations{});
  EXPECT_EQ(count_violations(), Violations{.late_standbys = 1});
  log.unlisted_periods[0].end_time = log.start_time + 7900ms;
  EXPECT_EQ(count_violations(), Violations{});
}

}  // namespace
}  // namespace pomona::lab
