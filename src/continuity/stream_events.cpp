// The part of Stream that handles RFC 4733 events. All packets of one digit must get one output timestamp.
//
// An event of the anchored source is mapped like its audio. Any other event is inserted: it takes the next output
// sequence number and a timestamp from a committed DigitAnchor. An event never starts an Anchor, because its timestamp
// lags real time and its source may carry no audio.
//
// A stall upstream delays the rest of a digit by any time. So elapsed time alone never shows that a digit is new.
#include <utility>

#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

// One commit reserves this many sequence numbers for inserted packets.
constexpr std::uint16_t kSequenceReservation = 64;
// Bound on the error of a start time that is computed from a packet's arrival time and duration.
constexpr StreamTime kStartTimeTolerance = 150ms;
// Two digits are at least this far apart.
constexpr StreamTime kMinDigitPause = 40ms;
// A source sends at most this many audio packets between two packets of one digit.
constexpr std::int32_t kMaxInterleavedPacketCount = 10;
// The packet with the marker reports at most this duration, or one ptime, unless a new source continues the digit.
constexpr StreamTime kMaxFirstDuration = 50ms;

// Returns whether `event`, which has lasted for `duration`, continues what another source sent `elapsed_time` ago.
bool continues_event(packet::TelephoneEvent previous, StreamTime elapsed_time, const packet::RtpHeader& header,
                     packet::TelephoneEvent event, StreamTime duration) {
  if (event.code != previous.code) return false;
  if (previous.is_end) {
    return event.is_end && event.duration == previous.duration && !header.marker && elapsed_time < kStartTimeTolerance;
  }
  const bool is_later = event.duration > previous.duration || event.is_end;
  return elapsed_time < duration + (is_later ? kStartTimeTolerance : kMinDigitPause);
}

bool matches_digit(const DigitAnchor& digit, const packet::RtpHeader& header) {
  return digit.source_ssrc == header.ssrc && digit.input_timestamp == header.timestamp;
}

}  // namespace

Verdict Stream::translate_event(packet::RtpHeader& header, Bytes payload, const Context& context) {
  const auto event = packet::parse_telephone_event(payload);
  if (!event) return Verdict::malformed_event;
  if (is_repeated_event_packet(header)) return Verdict::late_or_duplicate;
  const auto timestamp = choose_digit_timestamp(header, *event, context);
  if (!timestamp) {
    local_.digit_sequence = hot_.highest_sequence;
    return Verdict::repeated_digit;
  }
  const DigitAnchor digit{header.ssrc, header.timestamp, *timestamp};
  const bool has_digit_anchor = mapping_ && mapping_->digit == digit;
  const bool is_inserted = !is_current_source(header.ssrc);

  const std::uint32_t sequence = is_inserted ? hot_.highest_sequence + 1 : map_sequence(header);
  if (is_inserted) {
    // A packet inserted above an inherited band overtakes the anchored source, which then needs a new anchor.
    if (!has_digit_anchor || !has_reserved_sequence() || local_.is_position_inherited) {
      return propose_digit(digit, local_.is_position_inherited, context.now);
    }
  } else {
    const std::uint32_t mapped_timestamp = header.timestamp + mapping_->anchor.timestamp_offset;
    const bool is_resumed = resume_position(sequence, mapped_timestamp, context.now);
    const std::int32_t step = subtract_serial(sequence, hot_.highest_sequence);
    if (is_resumed && step <= 0 && step > -kMaxMisorder) return Verdict::late_or_duplicate;
    if (!is_resumed || step <= 0 || step > kMaxSequenceStep) {
      return confirm_source(header) ? propose_digit(digit, true, context.now) : Verdict::unconfirmed_source;
    }
    if (!has_digit_anchor && *timestamp != mapped_timestamp) return propose_digit(digit, false, context.now);
  }
  if (!admit_to_band(sequence, *timestamp, context.now)) return Verdict::hold;

  if (is_inserted) ++hot_.sequence_offset;
  if (local_.digit && local_.digit->anchor.output_timestamp == *timestamp) header.marker = false;
  local_.digit = SentDigit{digit, truncate_time(context.now), *event, header.sequence_number};
  local_.is_digit_of_earlier_pin = false;
  local_.digit_sequence = sequence;
  emit_packet(header, sequence, *timestamp, payload.size());
  return Verdict::forward;
}

bool Stream::is_repeated_event_packet(const packet::RtpHeader& header) const {
  const auto& digit = local_.digit;
  return digit && digit->anchor.source_ssrc == header.ssrc &&
         static_cast<std::uint16_t>(digit->input_sequence - header.sequence_number) < kMaxMisorder &&
         digit->anchor.input_timestamp - header.timestamp <= to_ticks(1s, parameters_.clock_rate);
}

bool Stream::may_be_within_digit() const {
  return subtract_serial(hot_.highest_sequence, local_.digit_sequence) <= kMaxInterleavedPacketCount;
}

// Returns the highest timestamp of audio and digits. A digit so old that the timestamps have wrapped does not count.
std::uint32_t Stream::get_highest_timestamp(StreamTime now) const {
  std::uint32_t timestamp = hot_.highest_timestamp;
  const auto include_digit = [&](const DigitAnchor& digit) {
    if (mapping_->checkpoint.get_timestamp_lead(digit.output_timestamp, now) <= kMaxTimestampLead) {
      timestamp = get_later_serial(digit.output_timestamp, timestamp);
    }
  };
  if (local_.digit) include_digit(local_.digit->anchor);
  if (mapping_ && mapping_->digit) include_digit(*mapping_->digit);
  return timestamp;
}

// Returns the timestamp that the Anchor gives a digit, unless the digit began before the Anchor or does not fit the
// stream. Every relay gets the same timestamp, however late the packet is.
std::optional<std::uint32_t> Stream::map_digit_timestamp(const packet::RtpHeader& header, packet::TelephoneEvent event,
                                                         StreamTime now) const {
  if (!is_current_source(header.ssrc)) return std::nullopt;
  const auto& [anchor, band, initial_sequence, checkpoint, digit] = *mapping_;
  const std::uint32_t timestamp = header.timestamp + anchor.timestamp_offset;
  if (checkpoint.get_timestamp_lead(timestamp, anchor.time) < 0ms ||
      checkpoint.get_timestamp_lead(timestamp, now) >= kTimestampBand) {
    return std::nullopt;
  }
  if (local_.is_position_inherited) return timestamp;
  // Audio that is sent during a digit may be ahead of its start; another digit may not.
  const std::uint32_t highest_timestamp = get_highest_timestamp(now);
  const std::uint32_t allowance = highest_timestamp == hot_.highest_timestamp
                                      ? event.duration + to_ticks(kStartTimeTolerance, parameters_.clock_rate)
                                      : 0;
  return subtract_serial(timestamp + allowance, highest_timestamp) > 0 ? std::optional(timestamp) : std::nullopt;
}

// Returns nullopt if the start of this digit may have been sent under a timestamp that is not known, or too old to use.
std::optional<std::uint32_t> Stream::choose_digit_timestamp(const packet::RtpHeader& header,
                                                            packet::TelephoneEvent event,
                                                            const Context& context) const {
  if (!mapping_) return get_next_timestamp(context.now);
  const auto& sent = local_.digit;
  if (const auto& digit = mapping_->digit; digit && matches_digit(*digit, header)) {
    const bool is_overtaken = sent && subtract_serial(sent->anchor.output_timestamp, digit->output_timestamp) > 0 &&
                              get_elapsed_time(sent->time, context.now) < 1min;
    return is_overtaken ? std::nullopt : std::optional(digit->output_timestamp);
  }
  if (sent && matches_digit(sent->anchor, header)) return sent->anchor.output_timestamp;

  const StreamTime duration = to_stream_time(event.duration, parameters_.clock_rate);
  bool starts_digit = header.marker && duration <= std::max(StreamTime{parameters_.ptime_ms}, kMaxFirstDuration);
  const StreamTime start_time = context.now - duration;
  bool may_repeat = false;
  if (!sent) {
    const StreamTime earliest_start_time = start_time - (header.marker ? 0ms : kStartTimeTolerance);
    may_repeat =
        local_.has_predecessor && (earliest_start_time < context.predecessor_end_time || may_be_within_digit());
  } else if (sent->anchor.source_ssrc != header.ssrc || local_.is_digit_of_earlier_pin) {
    const StreamTime elapsed_time = get_elapsed_time(sent->time, context.now);
    if (continues_event(sent->event, elapsed_time, header, event, duration)) {
      return sent->anchor.output_timestamp;
    }
    const bool starts_after_end = sent->event.is_end && !event.is_end && elapsed_time >= duration;
    may_repeat = may_be_within_digit() && !starts_after_end;
    // The first packet of an unfinished digit may have been overtaken by the source that continued it.
    starts_digit &= local_.is_digit_of_earlier_pin || sent->event.is_end || sent->event.code != event.code ||
                    elapsed_time > kMaxReorderDelay;
  }
  if (const auto timestamp = map_digit_timestamp(header, event, context.now)) return timestamp;
  if (may_repeat && !starts_digit) return std::nullopt;
  // One tick less keeps it below the next audio packet of the anchored source.
  return get_next_timestamp(context.now) - 1;
}

// Each inserted packet raises the anchored source's sequence offset by one, up to the committed offset. A new active
// uses the committed offset, so it steps forward by at most the unused reservation.
bool Stream::has_reserved_sequence() const {
  return mapping_->anchor.pin_token != parameters_.pin_token ||
         hot_.sequence_offset != mapping_->anchor.sequence_offset;
}

Verdict Stream::propose_digit(const DigitAnchor& digit, bool ends_anchor, StreamTime now) {
  if (local_.proposal) return Verdict::hold;
  Mapping mapping = copy_mapping();
  mapping.digit = digit;
  mapping.anchor.sequence_offset = hot_.sequence_offset + kSequenceReservation;
  if (ends_anchor) mapping.anchor.pin_token = PinToken::none;
  if (!mapping_ || local_.is_position_inherited) {
    mapping.checkpoint = make_checkpoint(hot_.highest_sequence + 1, get_next_timestamp(now), now);
  }
  if (ends_anchor || !is_anchored()) {
    // Without an anchor, record_outage cannot stop this band, and no audio needs it to move.
    mapping.checkpoint.sequence = hot_.highest_sequence + 1;
    mapping.checkpoint.packets_per_kilosecond = 0;
  }
  if (std::exchange(local_.is_position_inherited, false)) mapping.band = Band::provisional;
  propose_mapping(mapping, now);
  return Verdict::hold;
}

}  // namespace pomona::continuity
