// Calls on pomona-engine, which are judged from SBC to SBC, and by the engines' files.
#include "tests/verdict/fake_run.hpp"

namespace pomona::lab {
namespace {

class ForwardedCallCheck : public FakeRun {
 protected:
  FakeCall& start_forwarded_call(CallProfile profile = {}) {
    profile.is_forwarded = true;
    FakeCall& call = prepare_call(profile, LegSlot(log.recordings.size()));
    log.recordings.push_back({to_underlying(call.record->profile.call)});
    log_session(call, 0);
    acknowledge_call(call);
    return call;
  }

  void log_session(const FakeCall& call, std::uint32_t engine_index) {
    log.sessions.push_back(
        {&plan.engines[engine_index], to_underlying(call.record->profile.call), call.record->profile.cost, now});
  }

  // Records each packet, returns it to its sender, and then applies `filter`.
  void echo_packets(Duration duration, const Filter& filter = {}) {
    advance_time(duration, [&](FakePacket& packet) {
      packet.is_to_border = true;
      packet.is_dropped = packet.is_rtcp;
      if (packet.is_rtcp) return;
      packet.edit_header([&](packet::RtpHeader& header) { header.ssrc = packet.call->ssrc; });
      if (packet.is_audio()) {
        const PayloadTag tag = read_packet_tag(packet.bytes, *packet::parse_rtp(packet.bytes), now);
        log.recordings[to_underlying(packet.call->record->profile.call)].packets.emplace_back(to_underlying(tag.stream),
                                                                                              tag.packet_index);
      }
      if (filter) filter(packet);
    });
  }

  Report judge_forwarded_calls() {
    echo_packets(1s);
    return judge_records();
  }
};

TEST_F(ForwardedCallCheck, AcceptsWholeStreamsDigitsAndRecordings) {
  start_forwarded_call({.silence_fraction = 0.3F, .dtmf_per_minute = 60, .is_recorded = true});
  start_forwarded_call({.interval_us = 400'000, .peer_codec_index = 1});
  echo_packets(10s);
  const Report report = judge_forwarded_calls();
  EXPECT_EQ(report.violations, Violations{});
  EXPECT_GT(report.media.received_digits, 3U);
  EXPECT_EQ(report.media.loss_fraction, 0);
}

TEST_F(ForwardedCallCheck, FindsLostDigits) {
  start_forwarded_call({.dtmf_per_minute = 60});
  echo_packets(10s, [](FakePacket& packet) { packet.is_dropped = packet.is_digit(); });
  EXPECT_GT(judge_forwarded_calls().violations.dtmf_violations, 3U);
}

TEST_F(ForwardedCallCheck, IdentifiesTheCallOfATranscodedPacket) {
  start_forwarded_call({.peer_codec_index = 1});
  FakeCall& other_call = start_forwarded_call({.peer_codec_index = 1});
  bool is_misdelivered = false;
  echo_packets(1s, [&](FakePacket& packet) {
    std::fill(packet.bytes.end() - 160, packet.bytes.end(), 0x2a);
    if (packet.call == &other_call || std::exchange(is_misdelivered, true)) return;
    FakePacket copy = packet;
    copy.call = &other_call;
    copy.source = other_call.virtual_endpoint;
    enqueue_packet(copy);
  });
  EXPECT_EQ(judge_forwarded_calls().violations, Violations{.misdelivered_packets = 1});
}

TEST_F(ForwardedCallCheck, HoldsACallToTheDeadlineOfTheEngineInItsSessionLog) {
  const FakeCall& call = start_forwarded_call();
  for (const auto& [engine_index, outage] : {std::pair(0, 200ms), {1, 400ms}}) {
    echo_packets(1s);
    apply_fault(FaultAction::kill, plan.engines[engine_index], 300ms);
    echo_packets(outage, drop_packet);
    log_session(call, engine_index + 1);
  }
  const Report report = judge_forwarded_calls();
  EXPECT_EQ(report.violations, Violations{.recovery_deadline_misses = 1});
  EXPECT_NEAR(report.faults[0].worst_gap_ms, 200, 1);
}

TEST_F(ForwardedCallCheck, FindsAnEngineAboveItsCapacity) {
  for (int count = 0; count < 2; ++count) start_forwarded_call({.cost = kEngineCapacity});
  EXPECT_EQ(judge_forwarded_calls().violations, Violations{.capacity_overruns = 1});
}

TEST_F(ForwardedCallCheck, FullEnginesDoNotJustifyTheRefusalOfADirectCall) {
  for (std::uint32_t index = 0; index < 2; ++index) start_call({.cost = kEngineCapacity}, index);
  advance_time(1s);
  add_call_record({}, SetupOutcome::refused);
  add_call_record({.is_forwarded = true, .is_direct = true}, SetupOutcome::refused);
  EXPECT_EQ(count_violations(), Violations{.unjustified_refusals = 1});
}

TEST_F(ForwardedCallCheck, FindsRecordingsThatLackAPacketAreMalformedOrHaveAnotherCall) {
  for (int count = 0; count < 4; ++count) start_forwarded_call({.is_recorded = true});
  echo_packets(1s);
  log.recordings[0].packets.pop_back();
  log.recordings[1].is_whole = false;
  log.recordings[2].packets.push_back(log.recordings[3].packets.front());
  // A packet that never arrived need not be recorded.
  echo_packets(20ms, drop_packet);
  log.recordings[3].packets.pop_back();
  EXPECT_EQ(judge_forwarded_calls().violations, Violations{.recording_violations = 3});
}

}  // namespace
}  // namespace pomona::lab
