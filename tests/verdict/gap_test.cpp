#include "tests/verdict/fake_run.hpp"

namespace pomona::lab {
namespace {

class GapCheck : public FakeRun {
 protected:
  FakeCall& establish_call(const CallProfile& profile = {}) {
    FakeCall& call = start_call(profile);
    advance_time(1s);
    return call;
  }

  void interrupt_media(Duration duration) {
    advance_time(duration, drop_packet);
    advance_time(2s);
  }

  // Stops just after the next audio packet toward an engine.
  void advance_to_next_packet(bool is_dropped) {
    for (bool has_packet = false; !has_packet;) {
      advance_time(20ms, [&](FakePacket& packet) {
        if (packet.is_to_border || !packet.is_audio()) return;
        has_packet = true;
        packet.is_dropped = is_dropped;
      });
    }
    advance_time(20ms);
  }
};

TEST_F(GapCheck, LimitsTheGapOfAnUnaffectedStream) {
  establish_call();
  interrupt_media(80ms);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.media.worst_unaffected_gap_ms, 80, 1);
  EXPECT_NEAR(report.media.loss_fraction, 0.08 / 3.08, 0.001);
  interrupt_media(120ms);
  EXPECT_EQ(count_violations(), Violations{.unaffected_stream_gaps = 2});
}

TEST_F(GapCheck, LimitsTheLossIfTheScenarioDoes) {
  establish_call();
  interrupt_media(80ms);
  plan.scenario.max_loss_fraction = 0.03;
  EXPECT_EQ(count_violations(), Violations{});
  plan.scenario.max_loss_fraction = 0.02;
  EXPECT_EQ(judge_run(plan, log).violations, Violations{.excess_loss = 1});
}

TEST_F(GapCheck, CountsADelayWithoutLoss) {
  establish_call();
  const TimePoint release_time = now + 150ms;
  advance_time(1s, [&](FakePacket& packet) { packet.delay = std::max(packet.delay, release_time - now); });
  EXPECT_EQ(count_violations(), Violations{.unaffected_stream_gaps = 2});
}

TEST_F(GapCheck, JudgesGapsBeyondTheRecordLimitStrictly) {
  for (int count = 0; count < 2000; ++count) start_call({.codec_index = 3, .cost = 0});
  const auto drop_at_border = [](FakePacket& packet) { packet.is_dropped = packet.is_to_border; };
  for (int count = 0; count < 100; ++count) {
    advance_time(20ms);
    advance_time(20ms, drop_at_border);
  }
  // The fault affects no call, but an unrecorded gap could be any call's.
  apply_fault(FaultAction::kill, plan.engines[1], 10ms);
  advance_time(200ms);
  const Report report = judge_records();
  EXPECT_GT(report.media.unrecorded_gaps, 20'000U);
  EXPECT_GT(report.violations.recovery_deadline_misses, 0U);
  EXPECT_NEAR(report.media.loss_fraction, 2.0 / 4.2 / 2, 0.005);
}

TEST_F(GapCheck, RequiresDigitsOnlyOfLosslessStreamsBeyondTheRecordLimit) {
  for (int count = 0; count < 2000; ++count) start_call({.codec_index = 3, .cost = 0});
  const FakeCall* lossy_call = &start_call({.codec_index = 3, .dtmf_per_minute = 120});
  const FakeCall* lossless_call = &start_call({.codec_index = 3, .dtmf_per_minute = 120});
  for (int index = 0; index < 250; ++index) {
    advance_time(20ms, [&](FakePacket& packet) {
      if (!packet.is_to_border) return;
      // The others arrive first in each millisecond, and use up the records.
      if (packet.call != lossy_call) packet.delay = 2ms;
      if (packet.is_digit()) {
        packet.is_dropped = index >= 200;
      } else if (packet.call != lossless_call) {
        packet.is_dropped = index % 2 == 1 && (packet.call != lossy_call || index >= 235);
      }
    });
  }
  advance_time(200ms);
  const Report report = judge_records();
  EXPECT_GT(report.violations.dtmf_violations, 0U);
  for (const ViolationExample& example : report.examples)
    EXPECT_TRUE(example.description.starts_with("call load-2001 ")) << example.description;
}

TEST_F(GapCheck, CountsAStreamThatStartsLate) {
  start_call();
  interrupt_media(200ms);
  EXPECT_EQ(count_violations(), Violations{.unaffected_stream_gaps = 2});
}

TEST_F(GapCheck, CountsStreamsThatNeverStartOrNeverResume) {
  std::vector<FakeCall*> calls = {&establish_call(), &establish_call(kScaledProfile), &start_call(),
                                  &start_call(kScaledProfile)};
  advance_time(2s, drop_packet);
  for (FakeCall* call : calls) end_call(*call);
  EXPECT_EQ(count_violations(), Violations{.unaffected_stream_gaps = 8});
}

TEST_F(GapCheck, ExcusesALateSenderAndReportsTheShortfall) {
  establish_call();
  // No packet is in flight while time jumps.
  advance_time(2ms, drop_packet);
  now += 700ms;
  advance_time(1s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.load.longest_sender_stall_ms, 690, 11);
  EXPECT_EQ(report.get_exit_code(), 3);
  edit_next_audio(true, [](FakePacket& packet) { packet.source.port += 2; });
  EXPECT_EQ(judge_records().get_exit_code(), 1);
}

TEST_F(GapCheck, MeasuresARelayFailure) {
  establish_call();
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(480ms);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 480, 1);
  EXPECT_EQ(report.faults[0].lost_packets, 48U);
  EXPECT_EQ(report.media.loss_fraction, 0);
}

TEST_F(GapCheck, CountsARecoveryAfterTheDeadline) {
  establish_call();
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(520ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 2});
  // The gap is shorter than max_recovery, but ends after the deadline.
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  advance_time(300ms);
  interrupt_media(300ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 4});
}

TEST_F(GapCheck, SubtractsSilenceAcrossFailures) {
  std::vector<FakeCall*> calls(60);
  for (FakeCall*& call : calls) call = &start_call({.silence_fraction = 0.5, .dtmf_per_minute = 30});
  advance_time(3s);
  apply_fault(FaultAction::kill, get_relay(), 240ms);
  interrupt_media(200ms);
  apply_fault(FaultAction::kill, plan.engines[0], 240ms);
  advance_time(200ms);
  for (FakeCall* call : calls) pin_call(*call, 1);
  advance_time(3s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  for (const FaultReport& fault : report.faults) EXPECT_NEAR(fault.worst_gap_ms, 210, 11);
  EXPECT_EQ(report.media.loss_fraction, 0);
}

TEST_F(GapCheck, JoinsTheRecordsOfTwoEngines) {
  FakeCall& call = establish_call();
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  advance_time(360ms);
  pin_call(call, 1);
  advance_time(1s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{.recovery_deadline_misses = 2});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 360, 20);
}

TEST_F(GapCheck, CountsASessionWithoutARecordAsAGapUntilTheRepin) {
  FakeCall& call = start_call();
  advance_time(60ms);
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  log.faults[0].start_time -= 60ms;
  advance_time(100ms);
  pin_call(call, 1);
  advance_time(1s);
  judge_records();
  std::erase_if(log.records, [&](const NodeRecords& records) { return records.node == plan.engines.data(); });
  const Report report = judge_run(plan, log);
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 160, 20);
}

TEST_F(GapCheck, CountsACallThatIsNeverRepinned) {
  establish_call();
  establish_call(kScaledProfile);
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  advance_time(2s);
  // A later fault does not excuse it.
  apply_fault(FaultAction::kill, get_relay(), 5s);
  advance_time(1s);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 4});
}

TEST_F(GapCheck, AppliesAnEngineFaultToACallAcknowledgedOnTheDeadEngine) {
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  advance_time(10ms);
  FakeCall& call = prepare_call({}, LegSlot{});
  acknowledge_call(call);
  advance_time(200ms);
  pin_call(call, 1);
  advance_time(1s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_EQ(report.faults[0].affected_streams, 2U);
}

TEST_F(GapCheck, IgnoresTheQueueOfAReplacedEngine) {
  FakeCall& call = establish_call();
  apply_fault(FaultAction::pause, plan.engines[0], 300ms, 2s);
  advance_time(60ms);
  pin_call(call, 1);
  advance_time(3s);
  EXPECT_EQ(judge_records().get_exit_code(), 0);
}

TEST_F(GapCheck, IgnoresTheQueueOfAnEngineThatWasReplacedDuringSilence) {
  std::vector<FakeCall*> calls(300);
  for (FakeCall*& call : calls) call = &start_call({.cost = 0, .silence_fraction = 0.7});
  advance_time(3s);
  apply_fault(FaultAction::pause, plan.engines[0], 300ms, 1s);
  advance_time(200ms);
  for (FakeCall* call : calls) pin_call(*call, 1);
  advance_time(3s);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(GapCheck, StaleSessionOnAnotherEngineDoesNotEndThePin) {
  FakeCall& call = establish_call();
  open_stale_session(call, 2);
  advance_time(1s);
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  advance_time(200ms);
  pin_call(call, 1);
  advance_time(1s);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(GapCheck, SessionThatGetsItsMediaLateEndsThePin) {
  FakeCall& call = establish_call();
  pin_call(call, 1);
  advance_time(150ms, [](FakePacket& packet) { packet.engine_index = 0; });
  advance_time(1s);
  apply_fault(FaultAction::kill, plan.engines[0], 300ms);
  advance_time(1s);
  EXPECT_EQ(judge_records().faults[0].affected_streams, 0U);
}

TEST_F(GapCheck, FaultDoesNotExcuseAnOutageThatBeganLongBeforeIt) {
  establish_call();
  advance_time(400ms, drop_packet);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(40ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 2});
}

TEST_F(GapCheck, JudgesALossAndADelayAfterSilenceSeparately) {
  for (int count = 0; count < 300; ++count) start_call({.cost = 0, .silence_fraction = 0.7});
  advance_time(3s);
  apply_fault(FaultAction::kill, get_relay(), 300ms);
  advance_time(200ms, drop_packet);
  advance_time(3s, [](FakePacket& packet) { packet.delay = 40ms; });
  advance_time(40ms, drop_packet);
  EXPECT_EQ(count_violations(), Violations{});
}

// The sender omits a digit at a stream's start. Audio in its place would be counted in the next talkspurt.
TEST_F(GapCheck, ComputesLossTimesAroundAnOmittedDigit) {
  for (int count = 0; count < 300; ++count) start_call({.cost = 0, .silence_fraction = 0.7, .dtmf_per_minute = 120});
  advance_time(100ms);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  advance_time(350ms, drop_packet);
  advance_time(6s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_EQ(report.media.loss_fraction, 0);
}

TEST_F(GapCheck, SeparatesTwoFaultsWhenATalkspurtStartsJustBeforeTheSecond) {
  for (int count = 0; count < 900; ++count) start_call({.cost = 0, .silence_fraction = 0.5});
  advance_time(3s);
  for (int count = 0; count < 8; ++count) {
    // These packets are in flight when the fault starts.
    advance_time(4ms, drop_packet);
    apply_fault(FaultAction::kill, get_relay(), 500ms);
    advance_time(300ms, drop_packet);
    advance_time(900ms);
  }
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(GapCheck, AppliesTheDeadlineOfAFaultThatDirectlyFollowsAnotherDeadline) {
  establish_call();
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  advance_time(470ms);
  advance_time(40ms, drop_packet);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(300ms);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(GapCheck, DoesNotExcuseAPausedEngineAsSilent) {
  establish_call();
  apply_fault(FaultAction::pause, plan.engines[0], 300ms, 400ms);
  advance_time(2s);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 2});
}

TEST_F(GapCheck, IgnoresFaultsThatDoNotAffectTheCall) {
  establish_call();
  apply_fault(FaultAction::kill, plan.engines[1], 300ms);
  apply_fault(FaultAction::kill, plan.groups[1].relays[0], 500ms);
  interrupt_media(200ms);
  EXPECT_EQ(count_violations(), Violations{.unaffected_stream_gaps = 2});
}

TEST_F(GapCheck, AllowsNoLossIfNoStreamMayBeAffected) {
  establish_call();
  apply_fault(FaultAction::kill, get_relay(), 0ms);
  advance_time(2s);
  EXPECT_EQ(count_violations(), Violations{});
  apply_fault(FaultAction::kill, get_relay(), 0ms);
  interrupt_media(20ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 2});
  apply_fault(FaultAction::kill, get_relay(), 0ms);
  interrupt_media(200ms);
  EXPECT_EQ(count_violations(), (Violations{.recovery_deadline_misses = 4, .unaffected_stream_gaps = 2}));
}

TEST_F(GapCheck, UsesTheLatestDeadline) {
  establish_call();
  apply_fault(FaultAction::drop_announcements, plan.borders[0], 2s);
  advance_time(100ms);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(1800ms);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 1800, 1);
  EXPECT_EQ(report.faults[1].worst_gap_ms, 0);
}

TEST_F(GapCheck, ListsALongGapOnlyUnderTheFaultThatAllowsIt) {
  establish_call();
  apply_fault(FaultAction::drop_announcements, plan.borders[0], 2s);
  advance_time(1600ms, drop_packet);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(200ms);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 1800, 1);
  EXPECT_EQ(report.faults[1].worst_gap_ms, 0);
  EXPECT_EQ(report.faults[1].shared_streams, 2);
}

// A scaled stream has recovered from a relay crash, and later loses its last packet.
class LastPacketCheck : public GapCheck {
 protected:
  LastPacketCheck() {
    advance_time(3s);
    apply_fault(FaultAction::kill, get_relay(), 500ms);
    advance_time(5s);
  }

  FakeCall& call = start_call({.interval_us = 2'000'000});
};

TEST_F(LastPacketCheck, AcceptsALossDuringAnUnplannedRepin) {
  advance_to_next_packet(/*is_dropped=*/true);
  pin_call(call, 1);
  advance_time(500ms);
  EXPECT_EQ(count_violations().recovery_deadline_misses, 0U);
}

TEST_F(LastPacketCheck, RejectsALossLongAfterAnUnplannedRepin) {
  advance_to_next_packet(/*is_dropped=*/false);
  advance_time(1s);
  pin_call(call, 1);
  advance_to_next_packet(/*is_dropped=*/true);
  advance_time(500ms);
  EXPECT_EQ(count_violations().recovery_deadline_misses, 1U);
}

TEST_F(LastPacketCheck, RejectsALossLongBeforeAnUnplannedRepin) {
  advance_to_next_packet(/*is_dropped=*/true);
  advance_time(1s);
  pin_call(call, 1);
  advance_time(500ms);
  EXPECT_EQ(count_violations().recovery_deadline_misses, 1U);
}

// Most of these streams send nothing between a relay crash and the events after it.
class SparseGapCheck : public GapCheck {
 protected:
  SparseGapCheck() {
    for (int count = 0; count < 90; ++count) start_call({.interval_us = 2'000'000});
    advance_time(5s);
    apply_fault(FaultAction::kill, get_relay(), 500ms);
  }

  void take_over_after(Duration outage) {
    advance_time(outage, drop_packet);
    ++epoch;
    advance_time(1s);
  }

  Violations count_final_violations() {
    advance_time(3s);
    return count_violations();
  }
};

TEST_F(SparseGapCheck, AcceptsAShortUnplannedTakeoverAfterTheDeadline) {
  take_over_after(50ms);
  take_over_after(60ms);
  EXPECT_EQ(count_final_violations(), Violations{});
}

TEST_F(SparseGapCheck, AcceptsAShortUnplannedTakeoverThatLosesAStreamsLastPacket) {
  take_over_after(50ms);
  take_over_after(60ms);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(SparseGapCheck, RejectsALongUnplannedTakeoverAfterTheDeadline) {
  take_over_after(50ms);
  take_over_after(160ms);
  EXPECT_GT(count_final_violations().recovery_deadline_misses, 0U);
}

TEST_F(SparseGapCheck, RejectsATakeoverJustAfterTheDeadline) {
  take_over_after(560ms);
  EXPECT_GT(count_final_violations().recovery_deadline_misses, 0U);
}

TEST_F(SparseGapCheck, RejectsATakeoverLongAfterTheDeadline) {
  take_over_after(900ms);
  EXPECT_GT(count_final_violations().recovery_deadline_misses, 0U);
}

// The call is re-pinned when it loses its first packet after a fault's deadline.
class SparseRepinCheck : public GapCheck {
 protected:
  std::uint64_t count_misses_after_killing(const NodePlan& node) {
    FakeCall& call = start_call({.interval_us = 2'000'000});
    advance_time(3s);
    advance_to_next_packet(false);
    apply_fault(FaultAction::kill, node, 300ms);
    advance_to_next_packet(true);
    pin_call(call, 1);
    advance_time(5s);
    return std::ranges::count_if(judge_records().examples, [](const ViolationExample& example) {
      return example.counter == "recovery_deadline_misses" &&
             example.description.find("to engine") != std::string::npos;
    });
  }
};

TEST_F(SparseRepinCheck, AcceptsLeavingAHealthyEngine) { EXPECT_EQ(count_misses_after_killing(get_relay()), 0U); }

TEST_F(SparseRepinCheck, RejectsLeavingTheFailedEngine) { EXPECT_EQ(count_misses_after_killing(plan.engines[0]), 1U); }

TEST_F(GapCheck, RequiresScaledPacketsAfterTheDeadline) {
  for (int count = 0; count < 50; ++count) start_call({.interval_us = 400'000, .silence_fraction = count % 2 * 0.5F});
  advance_time(2s);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  interrupt_media(495ms);
  EXPECT_EQ(count_violations(), Violations{});
  edit_next_audio(true, drop_packet);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 1});
}

TEST_F(GapCheck, AllowsAShortGapAtTheStartOfACallThatIsAcknowledgedAfterTheDeadline) {
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  std::vector<FakeCall*> calls(100);
  for (std::uint32_t slot = 0; FakeCall * &call : calls) call = &prepare_call(kScaledProfile, LegSlot{slot++});
  advance_time(750ms);
  for (FakeCall* call : calls) acknowledge_call(*call);
  advance_time(40ms);
  for (FakeCall* call : calls) pin_call(*call, 0);
  advance_time(2s);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(GapCheck, BoundsEachGapUnderImpairLessTheInjectedLoss) {
  establish_call();
  apply_fault(FaultAction::impair, get_relay(), 50ms);
  advance_time(400ms, [&](FakePacket& packet) {
    drop_packet(packet);
    log_impairment(packet, ImpairmentEffect::dropped);
  });
  interrupt_media(40ms);
  EXPECT_EQ(count_violations(), Violations{});
  interrupt_media(60ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 2});
}

TEST_F(GapCheck, ExcusesInjectedLossOnlyUntilTheEvacuationDeadline) {
  establish_call();
  apply_fault(FaultAction::impair, get_relay(), 50ms);
  log.faults.back().fault.max_evacuation_ms = 250;
  const auto inject_loss = [&](FakePacket& packet) {
    drop_packet(packet);
    log_impairment(packet, ImpairmentEffect::dropped);
  };
  advance_time(200ms, inject_loss);
  advance_time(200ms);
  EXPECT_EQ(count_violations(), Violations{});
  advance_time(20ms, inject_loss);
  advance_time(200ms);
  EXPECT_EQ(count_violations(), Violations{.recovery_deadline_misses = 1});
}

TEST_F(GapCheck, MeasuresTheGapByTimestampAndReportsTheSteps) {
  FakeCall& call = establish_call();
  apply_fault(FaultAction::kill, get_relay(), 150ms);
  advance_time(40ms, drop_packet);
  call.sequence_offset += 500;
  call.timestamp_offset += 8 * 140;
  advance_time(1s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{.recovery_deadline_misses = 1});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 180, 1);
  EXPECT_NEAR(report.faults[0].largest_timestamp_lead_ms, 140, 1);
  EXPECT_EQ(report.faults[0].largest_sequence_step, 503U);
}

TEST_F(GapCheck, AcceptsARepinBetweenAPacketAndTheOneThatItOvertook) {
  FakeCall& call = establish_call({.irregularities = {.reorder_fraction = 0.5}});
  for (bool is_sent = false; !is_sent;) {
    advance_time(1ms, [&](FakePacket& packet) { is_sent |= packet.is_audio() && !packet.is_to_border; });
  }
  pin_call(call, 1);
  advance_time(1s);
  EXPECT_EQ(count_violations().unaffected_stream_gaps, 0U);
}

TEST_F(GapCheck, ExcusesInjectedLossOfASessionThatNeverGetsThrough) {
  FakeCall& call = establish_call();
  apply_fault(FaultAction::impair, get_relay(), 50ms);
  pin_call(call, 1);
  advance_time(400ms, [&](FakePacket& packet) {
    drop_packet(packet);
    log_impairment(packet, ImpairmentEffect::dropped);
  });
  end_call(call);
  EXPECT_EQ(count_violations(), Violations{});
}

}  // namespace
}  // namespace pomona::lab
