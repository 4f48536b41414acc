#pragma once

#include "tests/simulation/tagged_stream.hpp"

namespace pomona::simulation {

// The digits that the far party of a leg dials. They originate upstream of the engine, as in a bridge, so a digit
// continues across a source change or a re-pin.
class DigitSource {
 public:
  explicit DigitSource(Scheduler& scheduler)
      : scheduler_(scheduler),
        update_{.mode = static_cast<DigitMode>(scheduler.draw_index(3))},
        skips_late_packets_(scheduler.draw_event(0.5)) {}

  // Returns the event packet for the ptime at `media_time`, if a digit is in progress.
  std::optional<DigitUpdate> take_update(TimePoint media_time) {
    // A replaced engine may send its backlog after its successor has sent later audio.
    const bool is_latest = media_time > latest_time_;
    latest_time_ = std::max(latest_time_, media_time);
    const std::int64_t due_index = (media_time - update_.start_time) / kPtime;
    index_ = std::max(index_, skips_late_packets_ ? due_index : std::min(index_ + 1, due_index));
    update_.is_first = index_ >= kPacketCount;
    if (update_.is_first) {
      if (!is_latest || index_ < kPacketCount + kMinPausePacketCount || !scheduler_.draw_event(kStartProbability))
        return {};
      index_ = 0;
      ++update_.digit_number;
      update_.start_time = media_time;
      // With two codes, half of all digits repeat the previous one.
      update_.event.code = scheduler_.draw_index(2);
      update_.format_index = scheduler_.draw_number();
    }
    update_.is_last = index_ == kPacketCount - 1;
    update_.event.is_end = index_ >= kEndIndex;
    update_.event.duration = (std::min(index_, kEndIndex) + 1) * (kPtime * kMinClockRate / 1s);
    return update_;
  }

 private:
  static constexpr std::int64_t kEndIndex = 5;
  static constexpr std::int64_t kPacketCount = kEndIndex + 3;
  static constexpr std::int64_t kMinPausePacketCount = 2;
  // Per ptime: about two digits per second.
  static constexpr double kStartProbability = 0.06;

  Scheduler& scheduler_;
  DigitUpdate update_;
  // Otherwise a stall of the sender stretches the digit, whose duration field then lags real time.
  bool skips_late_packets_;
  TimePoint latest_time_;
  std::int64_t index_ = kPacketCount;
};

}  // namespace pomona::simulation
