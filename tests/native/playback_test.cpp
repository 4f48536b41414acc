// Playbacks and digits in a bridge, with the active's part of the exchange.
#include "common/media_controls.hpp"
#include "control/calls/playback_progress.hpp"
#include "engine/playback_report.hpp"
#include "tests/native/session_rig.hpp"

namespace pomona::test {
namespace {

using packet::RtpHeader;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// From a command to its first packet.
constexpr Duration kStartDelay = 21ms;

// Leg 1 is the listener, and leg 0 its peer.
class PlaybackTest : public SessionRig {
 protected:
  PlaybackTest() {
    write_prompt(directory.get_path() / "music.wav");
    music = prompts.get_prompt("music.wav", now);
    EXPECT_TRUE(wait_until([&] { return music->is_ready.load(); }, 0ms));
    music->file.value()->decode_all_blocks();
    start_listener(make_leg("PCMU"));
  }

  void start_listener(const proto::Leg& leg, const proto::Leg& peer = make_leg("PCMU")) {
    start_call(make_call({peer, leg}), 1min);
  }

  void change_controls(const std::function<void(proto::LegControls&)>& change) {
    proto::Call call = description.call;
    while (call.controls().legs_size() < 2) call.mutable_controls()->add_legs();
    change(*call.mutable_controls()->mutable_legs(1));
    normalize_controls(call);
    update_call(call);
  }

  void play_file(const std::function<void(proto::Playback&)>& change = [](proto::Playback&) {}) {
    proto::Playback playback;
    playback.set_id(++last_id);
    playback.set_file("music.wav");
    playback.set_repeat_count(1);
    change(playback);
    change_controls([&](proto::LegControls& leg) { *leg.mutable_playback() = playback; });
  }

  void play_digits(const std::vector<int>& codes, Duration duration = 100ms) {
    change_controls([&](proto::LegControls& leg) {
      for (const int code : codes) {
        proto::Digit& digit = *leg.add_digits();
        digit.set_id(++last_id);
        digit.set_code(code);
        digit.set_duration_ms(duration / 1ms);
        digit.set_pause_ms(100);
        digit.set_volume(8);
      }
    });
  }

  // Advances time while the active stores each report, and the peer sends a packet per 20 ms if `has_peer_audio`.
  void run_call(Duration duration, bool has_peer_audio = false) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      if (has_peer_audio && elapsed % 20ms == 0ms) send_rtp(0, Buffer(160, 0xff));
      pause_sender(1ms);
      for (const engine::SessionResult& result : std::exchange(output.results, {})) {
        proto::Call call = description.call;
        if (control::apply_playback_report(encode_playback_report(result), now - description.start_time, call))
          update_call(call);
      }
    }
  }

  // Moves the call to another engine, which gets it after `outage`.
  void repin_call(Duration outage) {
    now += outage;
    start_call(proto::Call(description.call), now - description.start_time);
  }

  std::vector<Buffer> list_datagrams() const {
    std::vector<Buffer> datagrams;
    datagrams.reserve(output.packets.size());
    for (const auto& [header, bytes] : output.packets) datagrams.push_back(bytes);
    return datagrams;
  }

  double measure_music(Duration duration, const proto::Codec& format = make_format("PCMU")) {
    output.packets.clear();
    run_call(duration);
    return measure_frequency(decode_stream(format, list_rtp()));
  }

  Stream list_packets(const std::function<bool(const RtpHeader&)>& predicate) const {
    Stream stream = list_rtp();
    std::erase_if(stream, [&](const packet::RtpPacket& rtp) { return !predicate(rtp.header); });
    return stream;
  }

  Stream list_events() const {
    return list_packets([](const RtpHeader& header) { return header.payload_type == kEventType; });
  }

  // Returns the code of each digit that the listener hears: it starts one when the timestamp or the code changes.
  std::vector<int> list_digits() const {
    std::vector<int> codes;
    std::optional<std::pair<std::uint32_t, int>> previous;
    for (const auto& [header, payload] : list_events()) {
      const std::pair<std::uint32_t, int> key(header.timestamp, payload[0]);
      if (std::exchange(previous, key) != key) codes.push_back(key.second);
    }
    return codes;
  }

  // Returns how many packets of audio are between the first event and the last.
  std::ptrdiff_t count_audio_within_events() const {
    const std::vector<std::uint8_t> types = list_fields(list_rtp(), &RtpHeader::payload_type);
    return std::count_if(std::ranges::find(types, kEventType),
                         std::find(types.rbegin(), types.rend(), kEventType).base(),
                         [](std::uint8_t type) { return type != kEventType; });
  }

  // The peer holds 7 for 1 s. After 200 ms, 1 and 2 are played.
  void play_digits_within_a_peers_digit() {
    send_digit(7, 1s, 8000, [&](Duration elapsed) {
      if (elapsed == 200ms) play_digits({1, 2});
      const std::uint32_t digit_timestamp = timestamp;
      run_call(1ms);
      timestamp = digit_timestamp;
    });
    run_call(100ms, true);
    send_digit(8, 100ms);
  }

  std::shared_ptr<const audio::Prompt> music;
  std::uint64_t last_id = 0;
};

TEST_F(PlaybackTest, PlaysNothingBeforeTheRuleHasTheStartTimeAndRepeatsItsReport) {
  play_file();
  play_digits({1});
  advance_time(600ms);
  EXPECT_THAT(list_rtp(), IsEmpty());
  ASSERT_THAT(output.results, SizeIs(3));
  EXPECT_THAT(output.results.back().playback_progress.ready_items,
              ElementsAre(testing::Pair(2, 0), testing::Pair(1, audio::count_samples(3 * kPromptPartDuration))));
  run_call(1s);
  EXPECT_TRUE(list_events().at(0).header.marker);
}

TEST_F(PlaybackTest, UsesTheListenersCodecAndPtimeAndFollowsAReoffer) {
  play_file([](proto::Playback& playback) { playback.set_repeat_count(0); });
  run_call(20ms);
  for (const std::string& name : list_codec_names()) {
    proto::Call call = description.call;
    *call.mutable_legs(1) = make_leg_with({make_format("iLBC", 100), make_format(name)}, 40);
    update_call(call);
    EXPECT_NEAR(measure_music(1s, make_format(name)), 500, 20) << name;
    EXPECT_THAT(list_steps(list_rtp(), &RtpHeader::timestamp),
                testing::AllOf(SizeIs(24), Each(make_format(name).clock_rate() / 25)));
  }
  EXPECT_THAT(list_rtp(0), IsEmpty());
}

TEST_F(PlaybackTest, RepeatsFromTheStartPositionAndEndsInTheRule) {
  play_file([](proto::Playback& playback) {
    playback.set_repeat_count(2);
    playback.set_start_sample(audio::count_samples(3 * kPromptPartDuration - 1s));
  });
  run_call(kStartDelay);
  EXPECT_NEAR(measure_music(1s), 1500, 5);
  EXPECT_NEAR(measure_music(1s), 500, 5);
  output.packets.clear();
  run_call(3 * kPromptPartDuration - 1s);
  EXPECT_TRUE(plays_media(description.call));
  run_call(50ms);
  EXPECT_FALSE(description.call.has_controls());
  EXPECT_THAT(list_rtp(), SizeIs((3 * kPromptPartDuration - 1s) / 20ms));
}

TEST_F(PlaybackTest, RepeatDurationEndsWithAWholeRepetition) {
  play_file([](proto::Playback& playback) {
    playback.set_repeat_count(0);
    playback.set_repeat_duration_ms(3 * kPromptPartDuration / 1ms + 1);
  });
  run_call(7 * kPromptPartDuration);
  EXPECT_THAT(list_rtp(), SizeIs(6 * kPromptPartDuration / 20ms));
}

TEST_F(PlaybackTest, StartPositionBeyondTheEndPlaysNothing) {
  play_file([](proto::Playback& playback) { playback.set_start_sample(UINT32_MAX); });
  run_call(50ms);
  EXPECT_FALSE(description.call.has_controls());
  EXPECT_THAT(list_rtp(), IsEmpty());
}

TEST_F(PlaybackTest, NextEngineResumesAtTheElapsedTimeAndReportsTheEnd) {
  play_file();
  run_call(1s);
  repin_call(kPromptPartDuration);
  EXPECT_NEAR(measure_music(1s), 1000, 5);
  repin_call(2 * kPromptPartDuration);
  run_call(5ms);
  EXPECT_THAT(list_rtp(), IsEmpty());
  EXPECT_FALSE(description.call.has_controls());
}

TEST_F(PlaybackTest, ReplacesThePeersAudioButNotItsDigitsAndLeavesNoGapInItsNumbers) {
  run_call(100ms, true);
  play_file();
  run_call(200ms, true);
  send_digit(5, 100ms);
  run_call(200ms, true);
  change_controls([](proto::LegControls& leg) { leg.clear_playback(); });
  run_call(100ms, true);
  const Stream forwarded = list_packets([](const RtpHeader& header) { return header.ssrc == kSenderSsrc; });
  ASSERT_THAT(forwarded, SizeIs(7 + 7 + 5));
  EXPECT_THAT(list_steps(forwarded, &RtpHeader::sequence_number), Each(1));
  EXPECT_TRUE(forwarded[14].header.marker);
  EXPECT_THAT(list_events(), SizeIs(7));
  EXPECT_THAT(list_rtp(), SizeIs(forwarded.size() + 20));
}

TEST_F(PlaybackTest, RefusesAMissingFileOrCodecAndKeepsForwarding) {
  play_file([](proto::Playback& playback) { playback.set_file("absent.wav"); });
  ASSERT_TRUE(wait_until([&] { return !output.errors.empty(); }));
  EXPECT_THAT(output.errors[0], HasSubstr("file: cannot load \"absent.wav\""));
  run_call(100ms, true);
  EXPECT_THAT(list_rtp(), SizeIs(5));
  EXPECT_TRUE(has_unscheduled_media(description.call));

  const proto::Leg leg = make_leg_with({make_format("EVS", 100, 16000)}, 20, 0);
  start_listener(leg, leg);
  play_digits({1});
  run_call(100ms);
  EXPECT_THAT(output.errors, ElementsAre(HasSubstr("cannot transcode L16 to EVS")));
  EXPECT_TRUE(has_unscheduled_media(description.call));
}

TEST_F(PlaybackTest, SendsQueuedDigitsAsEventsInPlaceOfThePeersAudio) {
  play_digits({11, 11});
  run_call(100ms, true);
  play_digits({3}, 110ms);
  run_call(700ms, true);
  std::vector<std::tuple<bool, int, int, bool, int>> events;
  const Stream stream = list_events();
  for (const auto& [header, payload] : stream) {
    const packet::TelephoneEvent event = packet::parse_telephone_event(payload).value();
    if (header.marker || event.is_end)
      events.emplace_back(header.marker, header.timestamp - stream[0].header.timestamp, event.code, event.is_end,
                          event.duration);
  }
  decltype(events) expected_events;
  for (const auto& [start, code, duration] : {std::tuple(0, 11, 800), {1600, 11, 800}, {3200, 3, 880}}) {
    expected_events.emplace_back(true, start, code, false, 160);
    expected_events.insert(expected_events.end(), 3, {false, start, code, true, duration});
  }
  EXPECT_EQ(events, expected_events);
  EXPECT_THAT(list_rtp(), SizeIs(stream.size() + 10));
  EXPECT_FALSE(description.call.has_controls());
}

TEST_F(PlaybackTest, DividesALongEventIntoSegments) {
  start_listener(make_leg_with({make_format("opus")}));
  play_digits({1}, 2s);
  run_call(2200ms);
  const Stream events = list_events();
  constexpr std::uint32_t kSegmentSize = 68 * 960;
  EXPECT_EQ(packet::parse_telephone_event(events.at(67).payload)->duration, kSegmentSize);
  EXPECT_EQ(events.at(68).header.timestamp, events[0].header.timestamp + kSegmentSize);
  EXPECT_EQ(packet::parse_telephone_event(events.back().payload).value(),
            (packet::TelephoneEvent{1, true, 8, 96000 - kSegmentSize}));
}

TEST_F(PlaybackTest, NextEngineSendsIdenticalEventsAndNoSecondStart) {
  play_digits({1, 2});
  run_call(kStartDelay);
  const proto::Call call = description.call;
  const Duration start_age = now - description.start_time;
  run_call(500ms);
  const std::vector<Buffer> packets = list_datagrams();
  ASSERT_THAT(packets, SizeIs(14));
  for (const auto& [outage, first_index] : {std::pair(0ms, 0), {50ms, 3}, {150ms, 4}, {420ms, 11}, {700ms, 14}}) {
    start_call(call, start_age + outage);
    run_call(500ms);
    EXPECT_EQ(list_datagrams(), std::vector(packets.begin() + first_index, packets.end())) << outage / 1ms;
  }
}

TEST_F(PlaybackTest, SendsTonesInEachCodecToALegWithoutEvents) {
  for (const std::string& name : list_codec_names()) {
    for (const std::uint32_t ptime_ms : {20, 60}) {
      start_listener(make_leg_with({make_format(name)}, ptime_ms, 0));
      play_digits({1, 1, 11});
      run_call(700ms);
      EXPECT_EQ(detect_digits(make_format(name), list_rtp()), "11#") << name << " " << ptime_ms;
    }
  }
}

TEST_F(PlaybackTest, ToneEndsAtATakeoverAndAtARepin) {
  start_listener(make_leg_with({make_format("PCMU")}, 20, 0));
  play_digits({1, 2, 3}, 400ms);
  run_call(100ms);
  sessions.handle_group_state({.epoch = Epoch{2}}, now);
  output.packets.clear();
  run_call(600ms);
  EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), "2");
  repin_call(30ms);
  run_call(1s);
  EXPECT_EQ(detect_digits(make_format("PCMU"), list_rtp()), "3");
}

TEST_F(PlaybackTest, RefusedFileDoesNotInterruptTheRunningPlayback) {
  description.is_tentative = true;
  play_file([](proto::Playback& playback) { playback.set_repeat_count(0); });
  run_call(100ms);
  play_file([](proto::Playback& playback) { playback.set_file("absent.wav"); });
  ASSERT_TRUE(wait_until([&] { return !output.errors.empty(); }));
  EXPECT_THAT(output.errors.front(), HasSubstr("cannot load"));
  output.packets.clear();
  advance_time(200ms);
  EXPECT_THAT(output.packets, SizeIs(10));
}

TEST_F(PlaybackTest, RefusedCodecDoesNotInterruptThePeersAudio) {
  description.is_tentative = true;
  update_call(make_call({make_leg("PCMU"), make_leg_with({make_format("EVS", 110, 16000)})}));
  run_call(200ms, /*has_peer_audio=*/true);
  EXPECT_THAT(output.errors, ElementsAre(HasSubstr("cannot transcode")));
  EXPECT_THAT(output.packets, SizeIs(10));
}

TEST_F(PlaybackTest, DigitOfThePeerThatPlayedDigitsInterruptIsHeardOnce) {
  play_digits_within_a_peers_digit();
  EXPECT_THAT(list_digits(), ElementsAre(7, 1, 2, 8));
}

TEST_F(PlaybackTest, ToneOfThePeerThatPlayedDigitsInterruptIsHeardOnce) {
  start_listener(make_leg("PCMU", 20, 0));
  play_digits_within_a_peers_digit();
  // The relay joins the two sources.
  Stream stream = list_rtp();
  for (std::uint32_t position = 0; packet::RtpPacket & rtp : stream)
    rtp.header.timestamp = std::exchange(position, position + rtp.payload.size());
  EXPECT_EQ(detect_digits(make_format("PCMU"), stream), "7128");
}

TEST_F(PlaybackTest, DigitOfThePeerThatBeginsWithinAPlayedOneIsHeardAfterIt) {
  play_digits({1});
  run_call(100ms, true);
  send_digit(7, 400ms);
  EXPECT_THAT(list_digits(), ElementsAre(1, 7));
}

// All packets of a digit have the timestamp of its start, so each one after the file's audio would be a step back.
TEST_F(PlaybackTest, FileIsSilentUntilTheLastEndPacketOfThePeersDigit) {
  play_file();
  run_call(200ms, true);
  for (int index = 0; index < 7; ++index, advance_time(50ms))
    send_event(7, 400 * std::min(index + 1, 4), index == 0, index >= 3);
  EXPECT_THAT(list_events(), SizeIs(6));
  EXPECT_EQ(count_audio_within_events(), 0);
  EXPECT_NE(list_rtp().back().header.payload_type, kEventType);
}

TEST_F(PlaybackTest, FileResumesAfterADigitWithoutAnEnd) {
  play_file();
  run_call(200ms, true);
  send_event(7, 160, true, false);
  output.packets.clear();
  run_call(200ms, true);
  EXPECT_THAT(list_rtp(), SizeIs(6));
}

TEST_F(PlaybackTest, DigitInRedundantAudioPassesAPlayback) {
  const proto::Leg leg = make_leg_with({make_format("PCMU"), make_format("red", 99)});
  start_listener(leg, leg);
  play_file();
  run_call(100ms);
  send_rtp(99, Buffer{kEventType, 7, 10, 0, 160}, true);
  send_rtp(99, Buffer{0, 0xff, 0xff});
  EXPECT_THAT(list_packets([](const RtpHeader& header) { return header.payload_type == 99; }), SizeIs(1));
}

TEST_F(PlaybackTest, IncompletePacketOfThePeerLeavesBeforeAPlayedDigit) {
  start_listener(make_leg("PCMU", 60));
  run_call(100ms, true);
  play_digits({1}, 300ms);
  run_call(500ms, true);
  ASSERT_THAT(list_digits(), ElementsAre(1));
  EXPECT_EQ(count_audio_within_events(), 0);
}

}  // namespace
}  // namespace pomona::test
