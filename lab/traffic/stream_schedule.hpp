// The packet times, talkspurts and digits of a stream, as a pure function of lab time. Every engine that serves the
// call, the receiver and the verdict compute the same schedule without exchanging anything.
#pragma once

#include <vector>

#include "lab/traffic/call_profile.hpp"

namespace pomona::lab {

struct TimeRange {
  TimePoint start;
  TimePoint end;

  bool contains(TimePoint time) const { return start <= time && time <= end; }
  bool overlaps(TimeRange other) const { return start <= other.end && other.start <= end; }
  Duration get_overlap(TimeRange other) const {
    return std::max(std::min(end, other.end) - std::max(start, other.start), Duration{});
  }
};

struct Digit {
  TimePoint start_time;
  std::uint8_t code = 0;
  // Random, so that it also distinguishes the digits of different streams.
  std::uint8_t volume = 0;
};

class StreamSchedule {
 public:
  // RFC 4733 sends the final packet of an event three times.
  static constexpr std::uint32_t kDigitEndPacketCount = 3;

  StreamSchedule(const CallProfile& profile, StreamId stream);

  // Returns the first talkspurt that ends after `time`.
  TimeRange find_talkspurt(TimePoint time) const;
  // Returns when the first audio packet from `time` on is due. Packets are one interval apart, with a phase that
  // depends on the stream, in talkspurts and outside digits.
  TimePoint find_audio_time(TimePoint time) const;
  // Returns how much of `range` has no audio.
  Duration measure_silence(TimeRange range) const;

  // Returns the first digit that starts in `range`.
  std::optional<Digit> find_digit(TimeRange range) const;
  std::vector<Digit> list_digits(TimeRange range) const;
  // A digit's packets are one ptime apart and replace the audio.
  std::uint32_t get_digit_packet_count() const { return digit_packet_count_; }
  // Returns the length of the tone in ptimes.
  std::uint32_t get_tone_packet_count() const { return digit_packet_count_ - kDigitEndPacketCount + 1; }

 private:
  std::uint64_t hash_index(std::uint64_t purpose, std::int64_t index) const;

  std::size_t seed_;
  Duration interval_;
  // Each period has one talkspurt. 0: there is no silence.
  Duration talk_period_{};
  double digit_probability_;
  std::uint32_t digit_packet_count_;
  Duration digit_duration_;
};

}  // namespace pomona::lab
