// Each test gives the checker one defect in a packet, and expects exactly its counter.
#include <boost/json/value.hpp>

#include "packet/rtcp.hpp"
#include "sdp/codecs.hpp"
#include "tests/verdict/fake_run.hpp"

namespace pomona::lab {
namespace {

constexpr bool kToBorder = true;
constexpr bool kToEngine = false;

TEST_F(FakeRun, CleanTrafficOfEveryProfilePasses) {
  std::mt19937 generator(1);
  const auto choose_value = [&]<typename Value>(std::initializer_list<Value> values) {
    return values.begin()[generator() % values.size()];
  };
  std::vector<FakeCall*> calls;
  for (std::uint32_t index = 0; index < 120; ++index) {
    const std::uint32_t ptime_ms = choose_value({10U, 20U, 30U, 60U, 120U});
    calls.push_back(&start_call({.codec_index = static_cast<std::uint32_t>(index % sdp::kCodecs.size()),
                                 .ptime_ms = ptime_ms,
                                 .interval_us = ptime_ms * choose_value({1000U, 1000U, 1300U, 20'000U}),
                                 .late_media_us = 100'000,
                                 .silence_fraction = choose_value({0.F, 0.1F, 0.6F}),
                                 .dtmf_per_minute = choose_value({0.F, 1.F, 60.F}),
                                 .source_changes_per_minute = choose_value({0.F, 30.F}),
                                 .wrap_origin_ms = choose_value({0, 1})},
                                index % 3));
    advance_time(7ms);
  }
  advance_time(36s);
  for (FakeCall* call : std::span(calls).first(60)) {
    end_call(*call);
    advance_time(13ms);
  }
  const Report report = judge_records();
  EXPECT_EQ(report.get_exit_code(), 0) << to_json(report)["examples"];
  EXPECT_EQ(report.peak_calls, 120U);
  EXPECT_EQ(report.media.loss_fraction, 0);
  EXPECT_EQ(report.load.skipped_packet_fraction, 0);
  EXPECT_LE(report.media.worst_unaffected_gap_ms, 2);
  EXPECT_NEAR(report.media.latency_ms.p999, 1, 0.15);
  EXPECT_GT(report.media.received_digits, 2000U);
}

class PacketCheck : public FakeRun {
 protected:
  PacketCheck() { advance_time(1s); }

  FakeCall& call = start_call();
};

TEST_F(PacketCheck, ReportHasTheDocumentedKeys) {
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  const boost::json::value report = to_json(judge_records());
  EXPECT_EQ(report.at("passed"), true);
  EXPECT_NEAR(report.at_pointer("/media/forwarded_packets_per_s").as_double(), 100, 3);
  EXPECT_EQ(report.at_pointer("/violations/lost_calls"), 0);
  EXPECT_EQ(report.at_pointer("/faults/0/action"), "kill");
  EXPECT_EQ(report.at_pointer("/faults/0/affected_streams"), 2);
  EXPECT_EQ(report.at_pointer("/setups/acknowledged_per_s"), 1.0);
}

TEST_F(PacketCheck, CountsAudioOfAnotherCallAtTheBorder) {
  FakeCall& other_call = prepare_call({}, LegSlot{7});
  other_call.record->outcome = SetupOutcome::pending;
  edit_next_audio(kToBorder, [&](FakePacket& packet) { packet.call = &other_call; });
  EXPECT_EQ(count_violations(), Violations{.misdelivered_packets = 1});
}

TEST_F(PacketCheck, CountsAudioFromAnotherVirtualEndpoint) {
  edit_next_audio(kToBorder, [](FakePacket& packet) { packet.source.port += 2; });
  EXPECT_EQ(count_violations(), Violations{.misdelivered_packets = 1});
}

TEST_F(PacketCheck, CountsAudioAtAnUnusedEndpoint) {
  FakeCall unknown_call{.slot = LegSlot{9}};
  edit_next_audio(kToBorder, [&](FakePacket& packet) { packet.call = &unknown_call; });
  EXPECT_EQ(count_violations(), Violations{.misdelivered_packets = 1});
}

TEST_F(PacketCheck, ReusedEndpointChangesOwnerAtTheAcknowledgment) {
  FakePacket old_packet;
  end_call(call, /*is_teardown_lost=*/true);
  FakeCall& new_call = prepare_call({}, call.slot);
  pin_call(new_call, 0);
  advance_time(200ms, [&](FakePacket& packet) {
    if (packet.call == &call && packet.is_to_border) old_packet = packet;
  });
  call.record->teardown_response_time = now;
  acknowledge_call(new_call);
  EXPECT_EQ(count_violations(), Violations{});
  enqueue_packet(old_packet);
  EXPECT_EQ(count_violations(), Violations{.misdelivered_packets = 1});
}

TEST_F(PacketCheck, CountsAudioInAnotherSession) {
  edit_next_audio(kToEngine, [&](FakePacket& packet) { packet.call = &start_call(); });
  EXPECT_EQ(count_violations(), Violations{.wrong_engine_packets = 1});
}

TEST_F(PacketCheck, CountsAudioAtAnEngineWithoutTheCall) {
  edit_next_audio(kToEngine, [](FakePacket& packet) { packet.engine_index = 1; });
  EXPECT_EQ(count_violations(), Violations{.wrong_engine_packets = 1});
}

TEST_F(PacketCheck, CountsAReturnToAReplacedSession) {
  pin_call(call, 1);
  advance_time(1s);
  call.engine_index = 0;
  advance_time(1s);
  // Once in each direction.
  EXPECT_EQ(count_violations().wrong_engine_packets, 2U);
}

TEST_F(PacketCheck, CountsAnOldEpochAtBothEnds) {
  ++epoch;
  advance_time(1s);
  for (const bool is_to_border : {kToBorder, kToEngine})
    edit_next_audio(is_to_border, [](FakePacket& packet) { --packet.epoch; });
  EXPECT_EQ(count_violations(), Violations{.stale_epoch_packets = 2});
}

class EpochOverlap : public PacketCheck {
 protected:
  // The last old-epoch packet of `call` takes `delay`. Meanwhile another call gets packets of the new epoch.
  void delay_old_packet(Duration delay) {
    bool is_sent = false;
    advance_time(90ms, [&](FakePacket& packet) {
      if (packet.call != &call || !packet.is_to_border) return;
      packet.is_dropped = std::exchange(is_sent, true);
      if (packet.is_dropped) return;
      packet.delay = delay;
      ++epoch;
      start_call();
    });
    advance_time(1s);
  }
};

TEST_F(EpochOverlap, CountsAFrameThatTrailsTheNewEpochBriefly) {
  delay_old_packet(5ms);
  EXPECT_EQ(count_violations(), Violations{.stale_epoch_packets = 1});
}

TEST_F(EpochOverlap, CountsAFrameThatAZombieHeld) {
  delay_old_packet(60ms);
  EXPECT_EQ(count_violations(), Violations{.stale_epoch_packets = 1});
}

TEST_F(EpochOverlap, CountsAFrameThatWasSentAfterTheTakeover) {
  ++epoch;
  start_call(kScaledProfile);
  advance_time(3ms, [&](FakePacket& packet) { packet.is_dropped = packet.call == &call; });
  edit_next_audio(kToBorder, [](FakePacket& packet) { --packet.epoch; });
  EXPECT_EQ(count_violations(), Violations{.stale_epoch_packets = 1});
}

struct HeaderCase {
  int ssrc_offset = 0;
  int sequence_offset = 0;
  int timestamp_offset = 0;
  Violations expected;
};

class HeaderCheck : public PacketCheck, public testing::WithParamInterface<HeaderCase> {};

TEST_P(HeaderCheck, JudgesAJumpInTheRelaysMapping) {
  advance_time(500ms, [](FakePacket& packet) {
    if (!packet.is_to_border || packet.is_rtcp) return;
    packet.edit_header([](packet::RtpHeader& header) {
      header.ssrc = Ssrc{to_underlying(header.ssrc) + GetParam().ssrc_offset};
      header.sequence_number += GetParam().sequence_offset;
      header.timestamp += GetParam().timestamp_offset;
    });
  });
  end_call(call);
  EXPECT_EQ(count_violations(), GetParam().expected);
}

INSTANTIATE_TEST_SUITE_P(
    Limits, HeaderCheck,
    testing::Values(HeaderCase{.ssrc_offset = 1, .expected = {.ssrc_changes = 1}},
                    HeaderCase{.sequence_offset = -1, .expected = {.sequence_violations = 1}},
                    HeaderCase{.sequence_offset = -500, .expected = {.sequence_violations = 1}},
                    HeaderCase{.sequence_offset = 2998},
                    HeaderCase{.sequence_offset = 2999, .expected = {.sequence_violations = 1}},
                    HeaderCase{.timestamp_offset = -160, .expected = {.timestamp_violations = 1}},
                    HeaderCase{.timestamp_offset = -159}, HeaderCase{.timestamp_offset = 8 * 99},
                    HeaderCase{.timestamp_offset = 8 * 499, .expected = {.unaffected_stream_gaps = 1}},
                    HeaderCase{.timestamp_offset = 8 * 501,
                               .expected = {.timestamp_violations = 1, .unaffected_stream_gaps = 1}}));

TEST_F(PacketCheck, ExcusesOnlyTheReorderingThatImpairInjected) {
  apply_fault(FaultAction::impair, get_relay(), 10ms, 2s);
  edit_next_audio(kToBorder, [&](FakePacket& packet) {
    packet.delay = 45ms;
    log_impairment(packet, ImpairmentEffect::reordered);
  });
  edit_next_audio(kToBorder, [&](FakePacket& packet) {
    enqueue_packet(packet);
    log_impairment(packet, ImpairmentEffect::duplicated);
  });
  EXPECT_EQ(count_violations(), Violations{});
  edit_next_audio(kToBorder, [](FakePacket& packet) { packet.delay = 45ms; });
  EXPECT_EQ(count_violations(), (Violations{.sequence_violations = 1, .timestamp_violations = 1}));
}

TEST_F(PacketCheck, ExcusesOnlyTheOrderOfAFrameThatTheBridgeHeld) {
  ++epoch;
  advance_time(1s);
  edit_next_audio(kToBorder, [&](FakePacket& packet) {
    packet.delay = 45ms;
    log_impairment(packet, ImpairmentEffect::overtaken);
  });
  EXPECT_EQ(count_violations(), Violations{});
  edit_next_audio(kToBorder, [&](FakePacket& packet) {
    --packet.epoch;
    log_impairment(packet, ImpairmentEffect::overtaken);
  });
  EXPECT_EQ(count_violations(), Violations{.stale_epoch_packets = 1});
  advance_time(200ms, [&](FakePacket& packet) {
    packet.is_dropped = true;
    log_impairment(packet, ImpairmentEffect::overtaken);
  });
  advance_time(1s);
  EXPECT_EQ(count_violations(), (Violations{.stale_epoch_packets = 1, .unaffected_stream_gaps = 2}));
}

TEST_F(PacketCheck, CountsAGoodbyeAtTheBorder) {
  edit_next_audio(kToBorder, [](FakePacket& packet) {
    packet.is_rtcp = true;
    packet.bytes.resize(packet::kRtcpHeaderSize + sizeof(Ssrc));
    packet::write_rtcp_header(packet.bytes.data(), packet::RtcpType::goodbye, 1, sizeof(Ssrc));
  });
  EXPECT_EQ(count_violations(), Violations{.signaling_messages = 1});
}

TEST_F(PacketCheck, CountsAChangedOrTruncatedPayload) {
  edit_next_audio(kToBorder, [](FakePacket& packet) { packet.bytes[90] ^= 1; });
  edit_next_audio(kToEngine, [](FakePacket& packet) { packet.bytes.resize(14); });
  EXPECT_EQ(count_violations(), Violations{.corrupted_packets = 2});
}

class DigitCheck : public FakeRun {
 protected:
  // Applies `edit` to the first `packet_count` telephone events toward the border. A digit has 7.
  void edit_digit(int packet_count, const Filter& edit) {
    start_call({.dtmf_per_minute = 10});
    advance_time(30s, [&](FakePacket& packet) {
      if (packet.is_to_border && packet.is_digit() && packet_count-- > 0) edit(packet);
    });
  }
};

TEST_F(DigitCheck, CountsADigitThatWasNotSent) {
  edit_digit(1, [](FakePacket& packet) { packet.bytes[packet::kRtpHeaderSize] ^= 1; });
  EXPECT_EQ(count_violations(), Violations{.misdelivered_packets = 1});
}

TEST_F(DigitCheck, CountsADigitThatIsHeardTwice) {
  edit_digit(3, [](FakePacket& packet) { packet.edit_header([](packet::RtpHeader& header) { --header.timestamp; }); });
  EXPECT_EQ(count_violations(), Violations{.dtmf_violations = 1});
}

TEST_F(DigitCheck, DoesNotTakeALateDigitForALaterOne) {
  for (int count = 0; count < 50; ++count) start_call({.cost = 0, .dtmf_per_minute = 120});
  advance_time(20s, [](FakePacket& packet) { packet.delay = 2s; });
  advance_time(2s, drop_packet);
  EXPECT_EQ(count_violations().dtmf_violations, 0U);
}

TEST_F(DigitCheck, CountsADigitThatIsNotHeard) {
  edit_digit(7, drop_packet);
  EXPECT_EQ(count_violations(), Violations{.dtmf_violations = 1});
}

TEST_F(DigitCheck, CountsADigitWithoutItsEnd) {
  edit_digit(7, [](FakePacket& packet) { packet.is_dropped = (packet.bytes[packet::kRtpHeaderSize + 1] & 0x80) != 0; });
  EXPECT_EQ(count_violations(), Violations{.dtmf_violations = 1});
}

TEST_F(DigitCheck, CountsALengthenedDigit) {
  edit_digit(1, [](FakePacket& packet) { packet.bytes[packet::kRtpHeaderSize + 2] = 0x10; });
  EXPECT_EQ(count_violations(), Violations{.dtmf_violations = 1});
}

TEST_F(DigitCheck, ExcusesOnlyDigitsThatOverlapTheOutage) {
  for (int count = 0; count < 20; ++count) start_call({.dtmf_per_minute = 120});
  advance_time(1s);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  advance_time(100ms, drop_packet);
  advance_time(2s);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_GT(report.faults[0].incomplete_digits, 0U);
  apply_fault(FaultAction::kill, get_relay(), 500ms);
  advance_time(100ms, drop_packet);
  advance_time(300ms, [](FakePacket& packet) { packet.is_dropped = packet.is_digit(); });
  advance_time(1s);
  EXPECT_GT(count_violations().dtmf_violations, 0U);
}

TEST_F(DigitCheck, RebootOfEveryRelayDoesNotProlongTheOutageOfAScaledStream) {
  start_call();
  for (int count = 0; count < 20; ++count) start_call({.interval_us = 400'000, .dtmf_per_minute = 120});
  advance_time(1s);
  apply_fault(FaultAction::restart, get_relay(), 1s);
  log.faults.back().fault.reboot = true;
  advance_time(100ms, drop_packet);
  advance_time(400ms, [](FakePacket& packet) { packet.is_dropped = packet.is_to_border && packet.is_digit(); });
  advance_time(2s);
  EXPECT_GT(count_violations().dtmf_violations, 0U);
}

// The fake relay forwards everything as it comes, so only the streams toward the engine must be free of violations.
class IrregularStream : public FakeRun {
 protected:
  struct SentPacket {
    TimePoint time;
    packet::RtpHeader header;
  };

  // Returns how many packets toward the engine satisfy `predicate` together with their predecessor.
  int count_pairs(const CallProfile& profile, auto predicate) {
    start_call(profile);
    std::optional<SentPacket> previous;
    int count = 0;
    advance_time(20s, [&](FakePacket& packet) {
      if (packet.is_to_border || packet.is_rtcp) return;
      const SentPacket next{now, packet::parse_rtp(packet.bytes)->header};
      if (previous && predicate(*previous, next)) ++count;
      previous = next;
    });
    return count;
  }

  static int get_sequence_step(const SentPacket& previous, const SentPacket& next) {
    return static_cast<std::int16_t>(next.header.sequence_number - previous.header.sequence_number);
  }
};

TEST_F(IrregularStream, ReordersByOneMillisecondWithoutLoss) {
  const auto is_reordered = [](const SentPacket& previous, const SentPacket& next) {
    return get_sequence_step(previous, next) == -1 && next.time - previous.time == 1ms;
  };
  EXPECT_NEAR(count_pairs({.irregularities = {.reorder_fraction = 0.1}}, is_reordered), 100, 30);
  const Report report = judge_records();
  EXPECT_EQ(report.media.loss_fraction, 0);
  EXPECT_NEAR(report.violations.sequence_violations, 100, 30);
}

TEST_F(IrregularStream, BurstsAreNotGaps) {
  const auto is_simultaneous = [](const SentPacket& previous, const SentPacket& next) {
    return next.time == previous.time;
  };
  EXPECT_NEAR(count_pairs({.irregularities = {.burst_size = 5}}, is_simultaneous), 800, 5);
  const Report report = judge_records();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_LE(report.media.worst_unaffected_gap_ms, 2);
}

TEST_F(IrregularStream, FastClockIsNotAGap) {
  const auto has_double_step = [](const SentPacket& previous, const SentPacket& next) {
    return next.header.timestamp - previous.header.timestamp == 320;
  };
  EXPECT_GT(count_pairs({.silence_fraction = 0.5, .irregularities = {.clock_factor = 2}}, has_double_step), 300);
  EXPECT_EQ(count_violations(), Violations{});
}

TEST_F(IrregularStream, StoppedClockMustAdvanceAtTheBorderAndKeepsDigitsApart) {
  const auto has_no_step = [](const SentPacket& previous, const SentPacket& next) {
    return next.header.timestamp == previous.header.timestamp;
  };
  EXPECT_GT(count_pairs({.dtmf_per_minute = 30, .irregularities = {.clock_factor = 0}}, has_no_step), 950);
  const Violations violations = count_violations();
  EXPECT_GT(violations.timestamp_violations, 800U);
  EXPECT_EQ(violations.dtmf_violations, 0U);
}

TEST_F(IrregularStream, SwitchesAmongTheTypesOfItsDirection) {
  const auto is_switch = [](const SentPacket& previous, const SentPacket& next) {
    return previous.header.payload_type == 101 && next.header.payload_type == 102;
  };
  EXPECT_EQ(
      count_pairs({.irregularities = {.other_codec_index = 5, .packets_per_codec = 50, .asymmetric_payload_types = 1}},
                  is_switch),
      10);
  EXPECT_EQ(count_violations(), Violations{});
  edit_next_audio(kToEngine, [](FakePacket& packet) { packet.bytes[1] ^= 3; });
  EXPECT_EQ(count_violations(), Violations{.corrupted_packets = 1});
}

TEST_F(IrregularStream, StepsBackBeforeEachDigit) {
  const auto steps_back = [](const SentPacket& previous, const SentPacket& next) {
    return get_sequence_step(previous, next) == -44;
  };
  EXPECT_NEAR(count_pairs({.dtmf_per_minute = 120, .irregularities = {.digit_sequence_step_back = 45}}, steps_back), 39,
              1);
  EXPECT_EQ(count_violations().dtmf_violations, 0U);
}

}  // namespace
}  // namespace pomona::lab
