#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tests/continuity/stream_harness.hpp"

namespace pomona::continuity {
namespace {

enum class Action : std::uint8_t {
  send_audio,
  send_scaled_audio,
  send_fast_audio,
  lose_audio,
  stay_silent,
  send_stray_packet,
  send_digit,
  send_digit_on_second_ssrc,
  change_source,
  restart_counters,
  repin_call,
  take_over,
  return_to_active,
  delay_commits,
  send_late_packet,
  send_backlog,
  shift_clock,
  scale_clock,
  reorder_audio,
  send_early_burst,
  switch_reports,
  interrupt_repin,
  count
};

class RandomCall : public StreamHarness {
 public:
  RandomCall() { context.reports_positions = true; }

  void apply_action(Action action, std::uint32_t value) {
    switch (action) {
      case Action::send_audio:
        return send_audio(source, value % 1000);
      case Action::send_scaled_audio:
        return send_audio(source, value % 30, 2s);
      case Action::send_fast_audio:
        return send_audio(source, value % 3000, 10ms);
      case Action::lose_audio:
        source.sequence_number += value % 4000;
        return advance_time(20ms * (value % 4000));
      case Action::stay_silent:
        return advance_time(1ms * (value % 200'000));
      case Action::send_stray_packet:
        send_packet(make_source(source.ssrc, value).make_audio(context.now));
        return;
      case Action::send_digit:
        return send_random_digit(source, value);
      case Action::send_digit_on_second_ssrc:
        return send_random_digit(event_source_, value);
      case Action::repin_call:
        repin_call();
        [[fallthrough]];
      case Action::change_source:
        source = make_source(Ssrc{value}, value);
        return;
      case Action::restart_counters:
        source = make_source(source.ssrc, value);
        return;
      case Action::send_late_packet:
        return send_delayed_audio(source, 1, 1ms * (value % 700));
      case Action::send_backlog:
        return send_delayed_audio(source, value % 200, 0ms);
      case Action::shift_clock:
        // The clock loses up to the elapsed time, or gains as much.
        advance_time(600ms);
        source.timestamp_origin += value % 9600 - 4800;
        return send_audio(source, value % 4);
      case Action::scale_clock:
        // From a stopped clock to one at three times its rate.
        for (std::uint32_t count = value % 300; count > 0; --count) {
          source.timestamp_origin += value / 300 % 13 * 40 - 160;
          send_audio(source, 1);
        }
        return;
      case Action::reorder_audio:
        return send_reordered_audio(1ms * (value % 70));
      case Action::send_early_burst:
        for (std::uint32_t index = 1; index <= value % 40; ++index)
          send_packet(source.make_audio(context.now + index * 20ms));
        source.timestamp_origin += value % 40 * 160;
        return;
      case Action::switch_reports:
        context.reports_positions = value % 4 != 0;
        delivers_reports = value % 3 != 0;
        return;
      case Action::take_over:
        return fail_relay(value % 2 == 0);
      case Action::interrupt_repin:
        commits_at_once = false;
        apply_action(Action::repin_call, value);
        send_audio(source, value % 20);
        commits_at_once = true;
        return fail_relay(value % 3 == 0);
      case Action::return_to_active:
        advance_time(0ms);
        // Unlike a standby, this relay still has the state of its earlier epoch.
        context = {context.now + 30ms, Epoch{to_underlying(context.epoch) + 2}, context.now + 30ms};
        return;
      default:
        commits_at_once = false;
        send_audio(source, value % 5);
        commits_at_once = true;
    }
  }

  Source source{Ssrc{1}, 65000, UINT32_MAX - 100'000};

 private:
  static Source make_source(Ssrc ssrc, std::uint32_t value) {
    return {ssrc, static_cast<std::uint16_t>(value), value * 2654435761U};
  }

  void send_reordered_audio(StreamTime delay) {
    const TestPacket late_packet = source.make_audio(context.now + 20ms);
    send_audio(source, 1, 40ms);
    advance_time(delay);
    send_packet(late_packet);
  }

  void fail_relay(bool has_pending_proposal) {
    context.now += 30ms;
    take_over(has_pending_proposal);
  }

  void send_random_digit(Source& sender, std::uint32_t value) {
    const StreamTime start_time = context.now + 20ms;
    for (std::uint32_t index = 0; index <= value % 12; ++index) {
      advance_time(20ms);
      send_packet(sender.make_event(value % 16, start_time, index));
      if (value % 5 == 0) send_packet(source.make_audio(context.now));
    }
  }

  Source event_source_{Ssrc{2}, 123, 456};
};

TEST(StreamProperty, StepsDoNotGrowWithTakeoversThatSendNoAudio) {
  for (const auto& [action, delivers_reports] : {std::pair(Action::send_digit_on_second_ssrc, false),
                                                 {Action::delay_commits, false},
                                                 {Action::send_digit_on_second_ssrc, true},
                                                 {Action::delay_commits, true}}) {
    RandomCall call;
    call.context.reports_positions = delivers_reports;
    call.send_audio(call.source, 10);
    for (std::uint32_t index = 0; index < 20; ++index) {
      call.apply_action(Action::take_over, 0);
      call.apply_action(Action::repin_call, 100 + index);
      call.apply_action(action, 1);
    }
    call.send_audio(call.source, 10);
    EXPECT_EQ(call.find_violation(), "");
    EXPECT_EQ(call.output.back().time, call.context.now);
  }
}

TEST(StreamProperty, OutputMovesForwardAndResumesUnderAnySchedule) {
  EXPECT_TRUE(rc::check([] {
    const auto step_generator = rc::gen::resize(
        rc::kNominalSize,
        rc::gen::pair(rc::gen::inRange<int>(0, to_underlying(Action::count)), rc::gen::arbitrary<std::uint32_t>()));
    RandomCall call;
    if (*rc::gen::arbitrary<bool>()) call.install_initial_mapping();
    for (const auto& [action, value] :
         *rc::gen::container<std::vector<std::pair<int, std::uint32_t>>>(rc::gen::noShrink(step_generator))) {
      call.apply_action(static_cast<Action>(action), value);
    }
    call.send_audio(call.source, 15);
    // After an early burst, the last packet may wait this long at the limit of its reported position.
    call.advance_time(kWaitTimeout);
    const std::size_t packet_count = call.output.size();
    call.send_audio(call.source, 10);
    RC_ASSERT(call.output.size() == packet_count + 10);
    RC_ASSERT(call.find_violation() == std::string{});
  }));
}

}  // namespace
}  // namespace pomona::continuity
