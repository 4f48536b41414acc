// The sender of a bridged call keeps its SSRC and counters across a new pin and a new active.
#include <gtest/gtest.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

class ContinuingSourceTest : public testing::Test, protected StreamHarness {
 protected:
  ContinuingSourceTest() {
    context.reports_positions = true;
    send_audio(source, 23);
  }

  void TearDown() override { EXPECT_EQ(find_violation(), ""); }

  // Sends packet `index` of a digit, and then audio. Returns how many packets have left without a wait.
  std::size_t send_interleaved_event(StreamTime start_time, int index) {
    advance_time(20ms);
    const std::size_t packet_count = output.size();
    send_packet(source.make_event(1, start_time, index));
    send_packet(source.make_audio(context.now));
    return output.size() - packet_count;
  }

  Source source{Ssrc{1}, 1000, 5000};
};

TEST_F(ContinuingSourceTest, AudioBehindAFirstPacketWhoseAnchorWasCanceledIsDropped) {
  commits_at_once = false;
  repin_call();
  ++source.sequence_number;
  const TestPacket late_packet = source.make_audio(context.now + 40ms);
  send_audio(source, 1, 60ms);
  repin_call();
  EXPECT_EQ(send_packet(late_packet), Verdict::late_or_duplicate);
}

TEST_F(ContinuingSourceTest, InterleavedDigitDoesNotWaitAfterARepin) {
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 12; ++index) {
    if (index == 4) repin_call();
    EXPECT_EQ(send_interleaved_event(start_time, index), 2U) << "index=" << index;
  }
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(ContinuingSourceTest, DigitThatFollowsTheNewActivesAudioIsHeardIfARepinLosesItsStart) {
  take_over();
  send_audio(source, 1);
  advance_time(20ms);
  ++source.sequence_number;
  repin_call();
  send_digit(source, 1, 1);
  EXPECT_EQ(list_digits(), "1");
}

TEST_F(ContinuingSourceTest, DigitStaysAheadOfAudioIfARepinCancelsItsSecondTimestamp) {
  commits_at_once = false;
  repin_call();
  const TestPacket delayed_audio = source.make_audio(context.now + 20ms);
  advance_time(20ms);
  send_digit(source, 1, 0, 0);
  const StreamTime start_time = context.now;
  send_packet(delayed_audio);
  commit_proposal();
  commit_proposal();
  repin_call();
  commits_at_once = true;
  for (int index = 1; index < 12; ++index) {
    advance_time(20ms);
    send_packet(source.make_event(1, start_time, index));
  }
  EXPECT_EQ(list_digits(), "1");
  for (std::size_t index = 1; index < output.size(); ++index) EXPECT_GE(get_timestamp_step(index), 0);
}

TEST_F(ContinuingSourceTest, InheritedDigitDoesNotFollowTheAudioThatHasOvertakenIt) {
  const StreamTime start_time = context.now + 20ms;
  send_digit(source, 1, 0, 5);
  take_over();
  for (int index = 6; index < 11; ++index) {
    advance_time(20ms);
    send_packet(source.make_event(1, start_time, index));
  }
  const TestPacket late_event = source.make_event(1, start_time, 11);
  take_over();
  send_audio(source, 2);
  send_packet(late_event);
  advance_time(100ms);
  EXPECT_FALSE(output.back().event);
}

// The successor has held both packets for longer than the wait, in the order of their arrival.
TEST_F(ContinuingSourceTest, SwitchoverOrdersThePacketsThatItHasHeld) {
  const TestPacket first = source.make_audio(context.now + 20ms);
  TestPacket second = source.make_audio(context.now + 40ms);
  advance_time(55ms);
  switch_over();
  EXPECT_EQ(stream.translate_irregular_packet(second.header, {}, context.now - 15ms, context), Verdict::wait);
  EXPECT_EQ(stream.get_retry_time(context.now), context.now + 1ms);
  EXPECT_EQ(send_packet(first), Verdict::forward);
}

TEST_F(ContinuingSourceTest, OldAudioOfAStoppedClockPrecedesTheSentPackets) {
  const StreamTime stop_time = context.now;
  const TestPacket old_packet = source.make_audio(stop_time);
  for (int count = 0; count < 30; ++count) {
    advance_time(20ms);
    send_packet(source.make_audio(stop_time));
  }
  EXPECT_TRUE(stream.precedes_sent_packet(old_packet.header, context));
  EXPECT_FALSE(stream.precedes_sent_packet(source.make_audio(stop_time).header, context));
}

TEST_F(ContinuingSourceTest, SwitchoverContinuesADigitAlthoughItsFirstAudioNeedsANewAnchor) {
  send_digit(source, 1, 0, 3);
  const StreamTime start_time = context.now - 60ms;
  Source events = source;
  switch_over();
  source.timestamp_origin += 8000;
  send_audio(source, 1, 1ms);
  events.sequence_number = source.sequence_number;
  const std::size_t packet_count = output.size();
  advance_time(19ms);
  send_packet(events.make_event(1, start_time, 4));
  EXPECT_EQ(output.size(), packet_count + 1);
  EXPECT_EQ(list_digits(), "1");
}

// The first engine has made three packets of two, so its sequence numbers lead those of the next source.
TEST(ContinuingSource, DigitIsWholeIfTheNextPinHasLowerSequenceNumbers) {
  for (int repin_index = 1; repin_index < 12; ++repin_index) {
    StreamHarness harness;
    Source source{Ssrc{1}, 1000, 5000};
    harness.send_audio(source, 23);
    harness.send_digit(source, 5, 0, repin_index - 1);
    harness.repin_call();
    source.sequence_number -= 50;
    harness.send_digit(source, 5, repin_index);
    harness.send_audio(source, 5);
    EXPECT_EQ(harness.list_digits(), "5");
    EXPECT_EQ(harness.output.size(), 23U + 12 + 5) << "repin_index=" << repin_index;
    EXPECT_EQ(harness.find_violation(), "");
  }
}

TEST(ContinuingSource, DigitIsWholeAcrossANewActiveAndANewPin) {
  for (const bool is_switchover : {false, true}) {
    for (const bool is_interleaved : {false, true}) {
      for (int fault_index = 1; fault_index < 12; ++fault_index) {
        SCOPED_TRACE(fmt::format("is_switchover={} is_interleaved={} fault_index={}", is_switchover, is_interleaved,
                                 fault_index));
        StreamHarness harness;
        harness.context.reports_positions = true;
        Source source{Ssrc{1}, 1000, 5000};
        harness.send_audio(source, 23);
        const StreamTime start_time = harness.context.now + 20ms;
        for (int index = 0; index < 12; ++index) {
          if (index == fault_index) {
            is_switchover ? harness.switch_over() : harness.take_over();
            harness.repin_call();
          }
          harness.advance_time(20ms);
          if (is_interleaved && index > 0) harness.send_packet(source.make_audio(harness.context.now));
          harness.send_packet(source.make_event(5, start_time, index));
        }
        harness.send_audio(source, 5);
        EXPECT_EQ(harness.list_digits(), "5");
        EXPECT_EQ(
            std::ranges::count_if(harness.output, [](const TestPacket& packet) { return packet.event.has_value(); }),
            12);
        EXPECT_EQ(harness.find_violation(), "");
      }
    }
  }
}

TEST_F(ContinuingSourceTest, DigitIsNotDoubledByANewActiveAndAnEngineWithOtherTimestamps) {
  send_digit(source, 5, 0, 3);
  take_over();
  repin_call();
  source.timestamp_origin -= 8000;
  send_digit(source, 5, 4);
  send_audio(source, 5);
  EXPECT_EQ(list_digits(), "5");
}

// The call moves onto an engine for the played digits, and is direct again while the key is still held.
TEST_F(ContinuingSourceTest, DigitThatTwoPlayedOnesHaveInterruptedIsHeardOnce) {
  const StreamTime start_time = context.now + 20ms;
  const auto send_held_key = [&](int index) {
    advance_time(20ms);
    TestPacket packet = source.make_event(7, start_time, std::min(index, 1));
    packet.event->duration = to_ticks(context.now - start_time + 20ms, 8000);
    send_packet(packet);
  };
  for (int index = 0; index < 5; ++index) send_held_key(index);
  repin_call();
  Source player{Ssrc{2}, 7, 8};
  for (const std::uint8_t code : {1, 2}) send_digit(player, code);
  repin_call();
  source.sequence_number += 24;
  for (int index = 5; index < 10; ++index) send_held_key(index);
  send_audio(source, 5);
  send_digit(source, 7);
  EXPECT_EQ(list_digits(), "7127");
}

TEST_F(ContinuingSourceTest, OnlyTheEndOfTheDigitInProgressIsAcceptedUnderThePreviousPin) {
  const PinToken previous_pin = parameters.pin_token;
  const StreamTime start_time = context.now + 20ms;
  const auto is_accepted = [&](const TestPacket& packet, PinToken pin_token) {
    std::array<std::uint8_t, packet::kTelephoneEventSize> payload{};
    packet::write_telephone_event(payload.data(), *packet.event);
    return stream.ends_digit_of_earlier_pin({packet.header, payload}, pin_token, context);
  };
  send_digit(source, 5, 0, 7);
  repin_call();
  EXPECT_FALSE(is_accepted(source.make_event(5, start_time, 8), previous_pin));
  const TestPacket end = source.make_event(5, start_time, 9);
  EXPECT_TRUE(is_accepted(end, previous_pin));
  for (const PinToken pin_token : {PinToken::none, PinToken{77}}) EXPECT_FALSE(is_accepted(end, pin_token));
  EXPECT_FALSE(is_accepted(source.make_event(6, start_time, 9), previous_pin));
  advance_time(kStartTimeTolerance);
  EXPECT_FALSE(is_accepted(end, previous_pin));
}

// The final report is lost, and the previous active passes on late copies of two packets that it has sent.
TEST_F(ContinuingSourceTest, CopyOfADigitsPacketAdmitsNoCopyOfAudioAfterASwitchover) {
  const StreamTime start_time = context.now + 20ms;
  for (int index = 0; index < 3; ++index) send_interleaved_event(start_time, index);
  Source copies = source;
  const StreamTime copy_time = context.now + 20ms;
  for (int index = 3; index < 5; ++index) send_interleaved_event(start_time, index);
  advance_time(25ms);
  take_over();
  context.follows_switchover = true;
  const auto count_audio_packets = [&] {
    return std::ranges::count_if(output, [](const TestPacket& packet) { return !packet.event; });
  };
  const std::ptrdiff_t initial_count = count_audio_packets();
  send_packet(copies.make_event(1, start_time, 3));
  send_packet(copies.make_audio(copy_time));
  advance_time(15ms);
  EXPECT_EQ(count_audio_packets(), initial_count);
  source.sequence_number += 2;
  send_audio(source, 5);
  EXPECT_EQ(count_audio_packets(), initial_count + 5);
}

TEST_F(ContinuingSourceTest, CopyFromAStoppedClockIsNotSentAfterASwitchoverWithoutAFinalReport) {
  const StreamTime stop_time = context.now;
  TestPacket packet;
  for (int count = 0; count < 30; ++count) {
    advance_time(20ms);
    send_packet(packet = source.make_audio(stop_time));
  }
  advance_time(5ms);
  take_over();
  context.follows_switchover = true;
  EXPECT_EQ(send_packet(packet), Verdict::late_or_duplicate);
}

}  // namespace
}  // namespace pomona::continuity
