#pragma once

#include "service/audio_source.hpp"

namespace pomona::service {

// RFC 4733, section 2.5.1.4.
inline constexpr int kEndPacketCount = 3;

// Sends the digits of LegControls to one leg, as RFC 4733 events if it has telephone-event, and otherwise as tones.
//
// The SSRC and the counters of an event derive from the rule, so the relay recognizes a digit that a second engine
// continues. A tone has no such key, so no engine continues one.
class DigitSender {
 public:
  // A digit replaces other audio for this much longer than it lasts, for its end packets or for silence.
  static constexpr Duration kTrailerDuration = 100ms;

  // A digit keeps its progress for as long as `description` lists its identifier.
  void set_description(const codec::CodecTable& codecs, const engine::SessionDescription& description, int leg_index,
                       TimePoint now);
  // Returns when it is due again, or TimePoint::max().
  TimePoint send_due_packets(Epoch epoch, TimePoint now, const LegOutput& output);
  bool is_sending(TimePoint now) const;
  // `is_ready` says whether digits without a start time may get one.
  void add_progress(bool is_ready, TimePoint now, engine::PlaybackProgress& progress) const;

 private:
  struct Entry {
    proto::Digit digit;
    // On the local clock.
    TimePoint start_time = TimePoint::max();
    // How much of the digit and its trailer has been sent or skipped.
    Duration position{};
    // In which its first packet was sent.
    std::optional<Epoch> epoch;

    bool is_scheduled() const { return start_time != TimePoint::max(); }
    Duration get_duration() const { return 1ms * digit.duration_ms(); }
    Duration get_length() const { return get_duration() + kTrailerDuration; }
    // Requires is_scheduled().
    TimePoint get_finish_time() const { return start_time + get_duration() + 1ms * digit.pause_ms(); }
  };

  struct EventFormat {
    std::uint8_t payload_type;
    std::uint32_t clock_rate;
  };

  // Skips what an earlier engine has had to send of `entry`.
  void resume_digit(Entry& entry, TimePoint now) const;
  void send_event(Entry& entry, const LegOutput& output) const;
  void send_tone(Entry& entry, Epoch epoch, TimePoint now, const LegOutput& output);

  std::vector<Entry> entries_;
  Ssrc event_ssrc_{};
  std::optional<EventFormat> event_format_;
  // Set while there are digits and no `event_format_`.
  std::optional<AudioSource> tone_source_;
  // The time at which the clock of `tone_source_` is 0, and the position after its last frame.
  TimePoint tone_origin_;
  std::int64_t tone_position_ = 0;
};

}  // namespace pomona::service
