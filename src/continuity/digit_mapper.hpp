// Decides which digit an RFC 4733 packet belongs to, so that each digit gets one output timestamp.
//
// A packet starts a digit only if it cannot be part of one that has started: it is not behind the latest digit of its
// source, and it is neither the start nor the rest that a recent digit lacks. Each packet is judged by itself, so a new
// digit whose first packets are mistaken is still heard. See journal/digits.md.
#pragma once

#include "continuity/mapping.hpp"
#include "continuity/packet_sequencer.hpp"

namespace pomona::continuity {

// Bound on the error of DigitPacket::estimate_start_time(), unless the sender has stalled.
inline constexpr StreamTime kStartTimeTolerance = 150ms;
// A sender that replays recorded digits, with their recorded counters, starts them at least this far apart.
inline constexpr StreamTime kMinReplayInterval = 200ms;

struct DigitPacket {
  packet::RtpHeader header;
  packet::TelephoneEvent event;
  StreamTime arrival_time{};
  // event.duration at the event's own clock rate.
  StreamTime duration{};
  StreamTime ptime{};
  // The highest output sequence number so far.
  std::uint32_t output_sequence = 0;
  // The committed mapping gives its digit a timestamp, as it did on every relay.
  bool has_known_start = false;
  // The only source from which earlier packets of the digit can still arrive, if that is known.
  std::optional<Ssrc> start_ssrc;

  DigitKey get_key() const { return {header.ssrc, header.timestamp, event.code}; }
  // Whether `duration` is short enough for the first packet of a digit.
  bool is_first() const { return duration <= (header.marker ? std::max(ptime, 50ms) : ptime); }
  bool claims_start() const { return header.marker || is_first(); }
  StreamTime estimate_start_time() const { return arrival_time - duration; }
};

enum class DigitMatch : std::uint8_t {
  new_digit,
  // The next packet of get_latest_digit().
  latest_digit,
  // A later packet of its digit, or a later digit, has arrived.
  late,
  // Its digit began before an outage, and may have been sent under a timestamp that is not known.
  unknown_timestamp,
};

class DigitMapper {
 public:
  // Earlier actives may have sent digits up to `output_sequence`.
  void inherit_position(std::uint32_t output_sequence) { inherited_sequence_ = output_sequence; }
  // After a re-pin, a source is another one even if it has the same SSRC, and no packet of an earlier one arrives.
  void end_source();
  // `replaced_ssrc` equals `ssrc` for the first source of a pin.
  void record_audio_source(Ssrc ssrc, Ssrc replaced_ssrc);

  DigitMatch classify_packet(const DigitPacket& packet, StreamTime predecessor_end_time) const;
  // `output_timestamp` is empty if the packet is not sent.
  void record_packet(const DigitPacket& packet, DigitMatch match, std::optional<std::uint32_t> output_timestamp);

  // Returns the latest digit sent, with the key of its latest packet.
  std::optional<DigitAnchor> get_latest_digit() const;
  // Whether this relay has received no digit since it took over.
  bool is_history_inherited() const { return inherited_sequence_ && !digits_[0]; }
  // Returns how far `packet` is ahead of the previous packet of its digit. More than 1 means that one may be missing.
  std::int32_t get_sequence_step(const DigitPacket& packet, DigitMatch match) const;
  // Whether the digit of `packet`, or a later one of its source, may have arrived before.
  bool may_have_passed(const DigitPacket& packet) const;
  // Whether `audio` is a neighbor of the latest digit's packets, and at most `max_delay` ticks before its start.
  bool has_overtaken_audio(const packet::RtpHeader& audio, std::uint32_t max_delay) const;
  // Whether the latest digit has filled its duration field, so that a further segment follows without a marker.
  bool expects_segment() const { return digits_[0] && !digits_[0]->has_end && digits_[0]->duration == UINT16_MAX; }
  // If `packet` is of a segment that starts where the latest one ends, returns the output timestamp of that end.
  std::optional<std::uint32_t> find_segment_timestamp(const DigitPacket& packet) const;

 private:
  struct Digit {
    // Of its first and its latest packet.
    DigitKey first_key;
    DigitKey latest_key;
    ShortTime first_time;
    ShortTime latest_time;
    std::uint32_t output_timestamp = 0;
    std::uint32_t output_sequence = 0;
    // The source that has sent the missing start, if has_start_ssrc.
    Ssrc start_ssrc{};
    std::uint16_t input_sequence = 0;
    // Another source may have sent the packets with a shorter duration.
    std::uint16_t missing_duration = 0;
    std::uint16_t duration = 0;
    std::uint8_t volume = 0;
    bool is_sent : 1 = false;
    bool has_start_ssrc : 1 = false;
    bool has_start : 1 = false;
    bool has_end : 1 = false;
    // A packet has been taken for part of the missing start. It may have been that of a new digit.
    bool has_late_start : 1 = false;

    bool is_ahead_of(const DigitPacket& packet, std::int32_t max_distance = kMaxMisorder) const;
    bool wraps_duration(const DigitPacket& packet) const;
    bool lacks_start(const DigitPacket& packet) const;
    bool ends_missing_start(const DigitPacket& packet) const;
    void set_start_ssrc(Ssrc ssrc);
    std::optional<DigitMatch> match_own_packet(const DigitPacket& packet) const;
    std::optional<DigitMatch> match_missing_part(const DigitPacket& packet) const;
  };

  bool is_from_latest_source(const DigitPacket& packet) const;
  bool is_behind_recent_digit(const DigitPacket& packet) const;
  bool may_have_new_timestamp(const DigitPacket& packet) const;

  // The latest digit and the one before it.
  std::array<std::optional<Digit>, 2> digits_;
  std::optional<std::uint32_t> inherited_sequence_;
  bool is_source_current_ = false;
};

}  // namespace pomona::continuity
