// Decides which digit an RFC 4733 packet belongs to, so that each digit gets one output timestamp.
//
// Packets with one DigitKey are one digit, unless their sender has started it again. A digit whose source changes takes
// the new key, and keeps its first one as an alias. See journal/digits.md.
#pragma once

#include "continuity/mapping.hpp"
#include "continuity/packet_sequencer.hpp"

namespace pomona::continuity {

// Bound on the error of DigitPacket::estimate_start_time(), unless the sender has stalled.
inline constexpr StreamTime kStartTimeTolerance = 150ms;
// A sender that replays recorded digits, with their recorded counters, starts them at least this far apart.
inline constexpr StreamTime kMinReplayInterval = 200ms;
// Two digits are at least this far apart.
inline constexpr StreamTime kMinDigitPause = 40ms;
// A full duration field, scaled from 48 to 8 kHz.
inline constexpr std::uint16_t kMinSegmentDuration = UINT16_MAX / 6;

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
  // Its counters show that the digit began after audio which this relay has sent.
  bool follows_own_audio = false;
  // The only source from which earlier packets of the digit can still arrive, if that is known.
  std::optional<Ssrc> start_ssrc;

  DigitKey get_key() const { return {header.ssrc, header.timestamp, event.code}; }
  // Whether `duration` is short enough for the first packet of a digit.
  bool is_first() const { return duration <= (header.marker ? std::max(ptime, 50ms) : ptime); }
  bool claims_start() const { return header.marker || is_first(); }
  StreamTime estimate_start_time() const { return arrival_time - duration; }
  // A stall delays the rest of a digit by any time, but it delays the audio too, of which at most ten packets come
  // between two of one digit. `sequence` is the output's after the digit's latest packet.
  bool may_follow_stall(std::uint32_t sequence) const {
    return !header.marker && subtract_serial(output_sequence, sequence) <= 10;
  }
};

enum class DigitMatch : std::uint8_t {
  new_digit,
  // The next packet of get_latest_digit().
  latest_digit,
  // A later packet of its digit, or a later digit, has arrived.
  late,
  // Either the late start of a recent digit, or the start of a new one. Later packets with its key show which.
  undecided,
  // Its digit began before an outage, and may have been sent under a timestamp that is not known.
  unknown_timestamp,
};

class DigitMapper {
 public:
  // Earlier actives may have sent digits up to `output_sequence`.
  void inherit_position(std::uint32_t output_sequence) {
    inherited_sequence_ = output_sequence;
    has_inherited_position_ = true;
  }
  // After a re-pin, a source is another one even if it has the same SSRC, and no packet of an earlier one arrives.
  void end_source();
  // `replaced_ssrc` equals `ssrc` for the first source of a pin.
  void record_audio_source(Ssrc ssrc, Ssrc replaced_ssrc);

  DigitMatch classify_packet(const DigitPacket& packet, StreamTime predecessor_end_time);
  // `output_timestamp` is empty if the packet is not sent.
  void record_packet(const DigitPacket& packet, DigitMatch match, std::optional<std::uint32_t> output_timestamp);

  // Returns the latest digit sent, with the key of its latest packet.
  std::optional<DigitAnchor> get_latest_digit() const;
  // Whether `key` is that of the latest digit, which was sent within kStartTimeTolerance.
  bool is_in_progress(const DigitKey& key, StreamTime now) const {
    return digits_[0] && digits_[0]->is_sent && digits_[0]->key == key &&
           now - digits_[0]->latest_time < kStartTimeTolerance;
  }
  // Whether this relay has received no digit since it took over.
  bool is_history_inherited() const { return has_inherited_position_ && !digits_[0]; }
  // Returns how far `packet` is ahead of the previous packet of its digit. More than 1 means that one may be missing.
  std::int32_t get_sequence_step(const DigitPacket& packet, DigitMatch match) const;
  // Whether the digit of `packet`, or a later one of its source, may have arrived before.
  bool may_have_passed(const DigitPacket& packet) const;
  // Whether `audio` is a neighbor of the latest digit's packets, and at most `max_delay` ticks before its start.
  bool has_overtaken_audio(const packet::RtpHeader& audio, std::uint32_t max_delay) const;
  // Whether the latest digit has filled its duration field, so that a further segment follows without a marker.
  bool expects_segment() const { return digits_[0] && !digits_[0]->has_end && digits_[0]->duration == UINT16_MAX; }
  // Whether the first packets of the new digit of `packet` may have been dropped as the late start of another.
  bool may_have_dropped_start(const DigitPacket& packet) const {
    return std::ranges::any_of(digits_, [&](const std::optional<Digit>& digit) {
      return digit && digit->key.code == packet.event.code &&
             (digit->has_repeated_start || (digit->candidate == Candidate::new_digit &&
                                            digit->candidate_key_hash == packet.get_key().compute_hash()));
    });
  }
  // If `packet` is of a segment that starts where the latest one ends, returns the output timestamp of that end.
  std::optional<std::uint32_t> find_segment_timestamp(const DigitPacket& packet) const;

 private:
  // What is known of another source's packets that may be late ones of a digit.
  enum class Candidate : std::uint8_t { none, undecided, new_digit };

  struct Digit {
    // Of its latest packet.
    DigitKey key;
    // The alias. Like candidate_key_hash, it is shorter than a key, which keeps a leg at its size.
    std::uint32_t first_key_hash = 0;
    ShortTime first_time;
    ShortTime latest_time;
    std::uint32_t output_timestamp = 0;
    std::uint32_t output_sequence = 0;
    // The source that has sent the missing start, if has_start_ssrc.
    Ssrc start_ssrc{};
    // Of the packets that `candidate` describes.
    std::uint32_t candidate_key_hash = 0;
    std::uint16_t input_sequence = 0;
    // Another source may have sent the packets with a shorter duration.
    std::uint16_t missing_duration = 0;
    std::uint16_t duration = 0;
    Candidate candidate = Candidate::none;
    bool is_sent : 1 = false;
    bool has_start : 1 = false;
    bool has_end : 1 = false;
    // Its first packet has arrived again since its latest one, late enough to be a replay.
    bool has_repeated_start : 1 = false;
    bool has_start_ssrc : 1 = false;

    bool is_ahead_of(const DigitPacket& packet) const {
      return static_cast<std::uint16_t>(input_sequence - packet.header.sequence_number) < kMaxMisorder;
    }
    // Some senders, and a transcoding rtpengine, let the duration field wrap instead of starting a segment.
    bool wraps_duration(const DigitPacket& packet) const {
      return !packet.header.marker && duration - packet.event.duration > kMinSegmentDuration * 3 / 4;
    }
    void set_candidate(const DigitPacket& packet) {
      if (candidate == Candidate::new_digit) return;
      candidate = Candidate::undecided;
      candidate_key_hash = packet.get_key().compute_hash();
    }
    bool follows_packet(const DigitPacket& packet) const;
    bool may_move_to(const DigitPacket& packet) const;
    std::optional<DigitMatch> match_key(const DigitPacket& packet, bool follows_repin);
    std::optional<DigitMatch> match_part(const DigitPacket& packet, bool follows_repin);
  };

  bool is_from_latest_source(const DigitPacket& packet) const {
    return is_source_current_ && digits_[0]->key.source_ssrc == packet.header.ssrc;
  }
  bool may_be_forgotten(const DigitPacket& packet) const;
  // A packet that matches the previous digit is late.
  std::optional<DigitMatch> match_digits(const auto& match_digit);

  // The latest digit and the one before it.
  std::array<std::optional<Digit>, 2> digits_;
  std::uint32_t inherited_sequence_ = 0;
  bool has_inherited_position_ = false;
  bool is_source_current_ = false;
};

}  // namespace pomona::continuity
