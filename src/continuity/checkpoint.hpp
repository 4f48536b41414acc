// A committed bound on the sequence numbers and timestamps that a stream may have sent. See docs/design/continuity.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.hpp"

namespace pomona::continuity {

// Group time, or a difference of two group times.
using StreamTime = std::chrono::milliseconds;

// No packet is sent further ahead of a checkpoint's prediction than this.
inline constexpr std::int32_t kSequenceWindow = 512;
inline constexpr std::int32_t kProvisionalSequenceWindow = 64;
inline constexpr StreamTime kTimestampWindow = 120ms;
// Nor is audio sent further behind it than this. A start above the window then stays within 500 ms of elapsed time.
inline constexpr StreamTime kMaxTimestampLag = 300ms;
// Bound on the difference between two relays' group clocks.
inline constexpr StreamTime kClockErrorMargin = 50ms;

// Returns `left - right` in serial number arithmetic (RFC 1982).
constexpr std::int32_t subtract_serial(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right);
}

constexpr std::uint32_t get_later_serial(std::uint32_t left, std::uint32_t right) {
  return subtract_serial(left, right) > 0 ? left : right;
}

// Returns the 32-bit sequence number nearest to `reference` whose low 16 bits are `sequence_number`.
constexpr std::uint32_t extend_sequence(std::uint16_t sequence_number, std::uint32_t reference) {
  return reference + static_cast<std::int16_t>(sequence_number - reference);
}

// Returns `time` in RTP timestamp units, modulo 2^32.
constexpr std::uint32_t to_ticks(StreamTime time, std::uint32_t clock_rate) {
  return static_cast<std::uint32_t>(time.count() * clock_rate / 1000);
}

constexpr StreamTime to_stream_time(std::int64_t ticks, std::uint32_t clock_rate) {
  return StreamTime{ticks * 1000 / clock_rate};
}

// A group time in four bytes. Differences are right up to 24 days.
class ShortTime {
 public:
  constexpr ShortTime() = default;
  constexpr ShortTime(StreamTime time) : milliseconds_(static_cast<std::uint32_t>(time.count())) {}

  constexpr StreamTime extend_near(StreamTime reference) const { return reference + (*this - reference); }

  friend constexpr StreamTime operator-(ShortTime left, ShortTime right) {
    return StreamTime{subtract_serial(left.milliseconds_, right.milliseconds_)};
  }
  bool operator==(const ShortTime&) const = default;

 private:
  std::uint32_t milliseconds_ = 0;
};

// A stream's output position at `time`, and how fast it moves. Sequence numbers are extended to 32 bits.
struct Checkpoint {
  StreamTime time{};
  std::uint32_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t packets_per_kilosecond = 0;
  std::uint32_t clock_rate = 0;

  std::uint32_t predict_sequence(StreamTime now) const {
    return sequence + std::max(now - time, 0ms).count() * packets_per_kilosecond / 1'000'000;
  }

  std::uint32_t predict_timestamp(StreamTime now) const {
    return timestamp + to_ticks(now, clock_rate) - to_ticks(time, clock_rate);
  }

  // Both return how far a value is ahead of the prediction; negative if it is behind.
  std::int32_t get_sequence_lead(std::uint32_t value, StreamTime now) const {
    return subtract_serial(value, predict_sequence(now));
  }

  StreamTime get_timestamp_lead(std::uint32_t value, StreamTime now) const {
    return to_stream_time(subtract_serial(value, predict_timestamp(now)), clock_rate);
  }

  bool has_same_clock(const Checkpoint& other) const {
    return clock_rate == other.clock_rate && predict_timestamp(other.time) == other.timestamp;
  }

  bool operator==(const Checkpoint&) const = default;
};

}  // namespace pomona::continuity
