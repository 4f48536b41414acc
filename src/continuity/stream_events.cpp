// The part of Stream that handles RFC 4733 events. All packets of one digit must get one output timestamp.
//
// An event of the anchored source is mapped like its audio. Any other event is inserted: it takes the next output
// sequence number and a timestamp from a committed DigitAnchor. An event never starts an Anchor, because its timestamp
// lags real time and its source may carry no audio.
#include <utility>

#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

// One commit reserves this many sequence numbers for inserted packets.
constexpr std::uint16_t kSequenceReservation = 64;
// Bound on the error of a start time that is computed from a packet's arrival time and duration.
constexpr StreamTime kStartTimeTolerance = 150ms;

bool matches_digit(const DigitAnchor& digit, const packet::RtpHeader& header) {
  return digit.source_ssrc == header.ssrc && digit.input_timestamp == header.timestamp;
}

}  // namespace

Verdict Stream::translate_event(packet::RtpHeader& header, Bytes payload, const Context& context) {
  const auto event = packet::parse_telephone_event(payload);
  if (!event) return Verdict::malformed_event;
  if (is_repeated_event_packet(header)) return Verdict::late_or_duplicate;
  const StreamTime start_time = context.now - to_stream_time(event->duration, parameters_.clock_rate);
  const auto timestamp = choose_digit_timestamp(header, *event, start_time, context);
  if (!timestamp) return Verdict::repeated_digit;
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
    const bool is_resumed = resume_position(sequence, mapped_timestamp, start_time);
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
  emit_packet(header, sequence, *timestamp, payload.size());
  return Verdict::forward;
}

bool Stream::is_repeated_event_packet(const packet::RtpHeader& header) const {
  const auto& digit = local_.digit;
  return digit && digit->anchor.source_ssrc == header.ssrc &&
         static_cast<std::uint16_t>(digit->input_sequence - header.sequence_number) < kMaxMisorder &&
         digit->anchor.input_timestamp - header.timestamp <= to_ticks(1s, parameters_.clock_rate);
}

// Returns whether a packet belongs to the latest digit sent, which another source may have started.
bool Stream::continues_digit(const packet::RtpHeader& header, packet::TelephoneEvent event,
                             StreamTime start_time) const {
  if (!local_.digit) return false;
  const auto& [anchor, time, sent_event, input_sequence] = *local_.digit;
  if (anchor.source_ssrc == header.ssrc) return matches_digit(anchor, header);
  const bool follows_sent_packet = sent_event.is_end
                                       ? event.is_end && event.duration == sent_event.duration && !header.marker
                                       : event.duration > sent_event.duration || event.is_end;
  return event.code == sent_event.code &&
         get_elapsed_time(time, start_time) < (follows_sent_packet ? kStartTimeTolerance : 0ms);
}

// Returns nullopt if an earlier active may have sent the start of this digit under a timestamp that is not known here.
std::optional<std::uint32_t> Stream::choose_digit_timestamp(const packet::RtpHeader& header,
                                                            packet::TelephoneEvent event, StreamTime start_time,
                                                            const Context& context) const {
  if (!mapping_) return get_next_timestamp(context.now);
  const auto& [anchor, band, initial_sequence, checkpoint, digit] = *mapping_;
  if (digit && matches_digit(*digit, header)) return digit->output_timestamp;
  if (continues_digit(header, event, start_time)) return local_.digit->anchor.output_timestamp;

  const bool is_mapped = is_current_source(header.ssrc);
  const StreamTime earliest_start_time = start_time - (header.marker ? 0ms : kStartTimeTolerance);
  const bool is_first_packet = header.marker && context.now - start_time <= StreamTime{parameters_.ptime_ms};
  if (!local_.digit && !is_first_packet && earliest_start_time < context.activation_time && local_.has_predecessor &&
      (!is_mapped || (earliest_start_time < anchor.time && anchor.first_sequence != initial_sequence))) {
    return std::nullopt;
  }
  const std::uint32_t mapped_timestamp = header.timestamp + anchor.timestamp_offset;
  const bool is_plausible =
      std::chrono::abs(checkpoint.get_timestamp_lead(mapped_timestamp, start_time)) <= kMaxTimestampLead;
  return is_mapped && is_plausible ? mapped_timestamp : get_next_timestamp(context.now);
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
  if (std::exchange(local_.is_position_inherited, false)) mapping.band = Band::provisional;
  propose_mapping(mapping, now);
  return Verdict::hold;
}

}  // namespace pomona::continuity
