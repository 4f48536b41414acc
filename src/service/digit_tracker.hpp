#pragma once

#include <optional>
#include <utility>

#include "common/time.hpp"
#include "packet/rtp.hpp"

namespace pomona::service {

struct InputEvent {
  packet::TelephoneEvent event;
  // The receiver has no telephone-event.
  bool becomes_tone = false;
};

// Assigns the RFC 4733 packets of a leg, which arrive in order, to digits. A digit is identified by its SSRC, timestamp
// and code, and continues under a later timestamp once its duration field is full (section 2.5.1.3).
class DigitTracker {
 public:
  // RFC 4733 recommends 50 ms.
  static constexpr Duration kMaxPacketInterval = 80ms;

  enum class Age : std::uint8_t { new_digit, current_digit, previous_digit };

  struct Position {
    Age age;
    std::uint32_t start_timestamp;
    // Over all segments.
    std::int64_t duration;
  };

  Position track_event(const packet::RtpHeader& header, const packet::TelephoneEvent& event, TimePoint now) {
    const auto has_key = [&](const std::optional<Digit>& digit) {
      return digit && digit->ssrc == header.ssrc && digit->code == event.code &&
             digit->segment_timestamp == header.timestamp &&
             (!header.marker || now < digit->start_time + kMinReplayInterval);
    };
    Age age = Age::current_digit;
    if (has_key(previous_)) return {Age::previous_digit, previous_->start_timestamp, previous_->count_ticks(event)};
    if (is_next_segment(header, event)) {
      current_->segment_timestamp = header.timestamp;
    } else if (is_moved_digit(header, event, now)) {
      previous_ = current_;
      current_->ssrc = header.ssrc;
      current_->start_timestamp = current_->segment_timestamp = header.timestamp;
    } else if (!has_key(current_)) {
      age = Age::new_digit;
      previous_ = std::exchange(current_, Digit{header.ssrc, event.code, header.timestamp, header.timestamp, now});
      // A replay has the key of the digit before it.
      if (previous_ && previous_->ssrc == header.ssrc && previous_->segment_timestamp == header.timestamp &&
          previous_->code == event.code)
        previous_.reset();
    }
    current_->has_ended |= event.is_end;
    current_->duration = event.duration;
    current_->packet_time = now;
    return {age, current_->start_timestamp, current_->count_ticks(event)};
  }

 private:
  // A digit that starts again after this long is a sender's replay.
  static constexpr Duration kMinReplayInterval = 200ms;
  // Senders start the next segment at most one packet before the duration field is full.
  static constexpr std::uint32_t kMinSegmentDuration = 56000;

  struct Digit {
    Ssrc ssrc;
    std::uint8_t code;
    std::uint32_t start_timestamp;
    std::uint32_t segment_timestamp;
    TimePoint start_time;
    bool has_ended = false;
    // Of its last packet.
    std::uint16_t duration = 0;
    TimePoint packet_time;

    std::int64_t count_ticks(const packet::TelephoneEvent& event) const {
      return std::int64_t{segment_timestamp - start_timestamp} + event.duration;
    }
  };

  bool is_next_segment(const packet::RtpHeader& header, const packet::TelephoneEvent& event) const {
    if (!current_ || current_->has_ended || header.marker) return false;
    const std::uint32_t distance = header.timestamp - current_->segment_timestamp;
    return header.ssrc == current_->ssrc && event.code == current_->code && distance >= kMinSegmentDuration &&
           distance <= UINT16_MAX + 1;
  }

  // The sender's source can change within a digit. A second key press would follow a longer pause, and be shorter.
  bool is_moved_digit(const packet::RtpHeader& header, const packet::TelephoneEvent& event, TimePoint now) const {
    return current_ && !current_->has_ended && !header.marker && header.ssrc != current_->ssrc &&
           event.code == current_->code && event.duration >= current_->duration &&
           now < current_->packet_time + kMaxPacketInterval;
  }

  std::optional<Digit> current_;
  std::optional<Digit> previous_;
};

}  // namespace pomona::service
