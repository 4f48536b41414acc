// The part of Stream that handles RFC 4733 events. All packets of one digit must get one output timestamp.
//
// An event of the anchored source is mapped like its audio. Any other event is inserted: it takes the next output
// sequence number and a timestamp from a committed DigitAnchor. An event never starts an Anchor, because its timestamp
// lags real time and its source may carry no audio.
//
// A stall upstream delays the rest of a digit by any time. So elapsed time alone never shows that a digit is new.
// Nor does the marker: if a digit is split between two sources, the first one's packets may arrive last.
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

bool matches_digit(const DigitAnchor& digit, const packet::RtpHeader& header) {
  return digit.source_ssrc == header.ssrc && digit.input_timestamp == header.timestamp;
}

std::uint16_t hash_word(std::uint32_t word) { return word * 2654435761U >> 16; }

}  // namespace

bool Stream::SplitDigit::matches_packet(const packet::RtpHeader& header, packet::TelephoneEvent event) const {
  return code == event.code && ssrc_hash == hash_word(to_underlying(header.ssrc)) &&
         timestamp_hash == hash_word(header.timestamp);
}

Verdict Stream::translate_event(packet::RtpHeader& header, Bytes payload, const Context& context) {
  const auto event = packet::parse_telephone_event(payload);
  if (!event) return Verdict::malformed_event;
  if (local_.split_digit.origin == SplitDigit::Origin::any_source && header.marker && local_.digit &&
      matches_digit(local_.digit->anchor, header)) {
    // The digit began on this source after all.
    local_.split_digit = {};
  }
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
    if (is_resumed && step <= 0 &&
        (step > -kMaxMisorder || is_overtaken_by_backlog(step, mapped_timestamp, context.now))) {
      return Verdict::late_or_duplicate;
    }
    if (!is_resumed || step <= 0 || step > kMaxSequenceStep) {
      return confirm_source(header) ? propose_digit(digit, true, context.now) : Verdict::unconfirmed_source;
    }
    if (!has_digit_anchor && *timestamp != mapped_timestamp) return propose_digit(digit, false, context.now);
  }
  if (!admit_to_band(sequence, *timestamp, context.now)) return Verdict::hold;

  if (is_inserted) ++hot_.sequence_offset;
  if (local_.digit && local_.digit->anchor.output_timestamp == *timestamp) {
    header.marker = false;
  } else if (auto& split = local_.split_digit;
             split.origin == SplitDigit::Origin::suspected && split.matches_packet(header, *event)) {
    // The packet with the marker was dropped.
    header.marker = true;
    split.origin = SplitDigit::Origin::earlier_source;
  }
  local_.digit = SentDigit{digit, truncate_time(context.now), event->duration, event->code, event->is_end};
  local_.digit_input_sequence = header.sequence_number;
  local_.is_digit_of_earlier_pin = false;
  local_.is_digit_anchor_unused = false;
  local_.digit_sequence = sequence;
  emit_packet(header, sequence, *timestamp, payload.size());
  return Verdict::forward;
}

bool Stream::is_repeated_event_packet(const packet::RtpHeader& header) const {
  const auto& digit = local_.digit;
  return digit && digit->anchor.source_ssrc == header.ssrc &&
         static_cast<std::uint16_t>(local_.digit_input_sequence - header.sequence_number) < kMaxMisorder &&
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

// Returns a timestamp for a digit that starts at `now`. It is one tick below that of the anchored source's next audio
// packet, even if that is slightly late.
std::uint32_t Stream::get_insertion_timestamp(StreamTime now) const {
  const StreamTime jitter = std::max(get_elapsed_time(hot_.audio_time, now), 0ms) % StreamTime{parameters_.ptime_ms};
  return get_next_timestamp(now - jitter) - 1;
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
                                                            packet::TelephoneEvent event, const Context& context) {
  if (!mapping_) {
    if (!header.marker) local_.split_digit = {0, 0, event.duration, event.code, SplitDigit::Origin::pin_start};
    return get_next_timestamp(context.now);
  }
  const auto& sent = local_.digit;
  if (const auto& digit = mapping_->digit; digit && matches_digit(*digit, header)) {
    const std::uint32_t timestamp = digit->output_timestamp;
    if (sent && sent->anchor.output_timestamp == timestamp) return timestamp;
    if (sent && subtract_serial(sent->anchor.output_timestamp, timestamp) > 0 &&
        get_elapsed_time(sent->time, context.now) < 1min) {
      return std::nullopt;
    }
    // Audio overtakes an unused timestamp if the packets that waited for its commit have expired.
    const bool is_obsolete = local_.is_digit_anchor_unused && subtract_serial(hot_.highest_timestamp, timestamp) > 0;
    return is_obsolete ? get_insertion_timestamp(context.now) : timestamp;
  }
  if (sent && matches_digit(sent->anchor, header)) return sent->anchor.output_timestamp;
  return choose_first_timestamp(header, event, context);
}

// The part of choose_digit_timestamp for an SSRC and input timestamp that have no output timestamp yet. It updates
// `split_digit`.
std::optional<std::uint32_t> Stream::choose_first_timestamp(const packet::RtpHeader& header,
                                                            packet::TelephoneEvent event, const Context& context) {
  using Origin = SplitDigit::Origin;
  const auto& sent = local_.digit;
  SplitDigit& split = local_.split_digit;
  if (split.origin == Origin::known && split.matches_packet(header, event)) return std::nullopt;
  const bool is_suspected = split.origin == Origin::suspected && split.matches_packet(header, event);
  const bool is_other_source = has_digit_of_other_source(header.ssrc);
  if (is_other_source && !is_suspected && continues_sent_digit(header, event, context.now)) {
    // If audio is beyond the reported duration, this packet is late, or belongs to the next digit after a loss.
    const std::int32_t audio_lead = subtract_serial(hot_.highest_timestamp, sent->anchor.output_timestamp);
    if (!sent->is_end && audio_lead > event.duration) return std::nullopt;
    if (!local_.is_digit_of_earlier_pin && (event.duration > sent->duration || event.is_end)) {
      split = {hash_word(to_underlying(sent->anchor.source_ssrc)), hash_word(sent->anchor.input_timestamp),
               event.duration, event.code, Origin::known};
    }
    return sent->anchor.output_timestamp;
  }
  const auto mapped_timestamp = map_digit_timestamp(header, event, context.now);
  if (is_other_source && !mapped_timestamp && may_precede_split(header, event)) {
    split = {hash_word(to_underlying(header.ssrc)), hash_word(header.timestamp), split.duration, split.code,
             Origin::suspected};
    return std::nullopt;
  }

  const StreamTime duration = to_stream_time(event.duration, parameters_.clock_rate);
  // A suspected source that passes the split is not the superseded one.
  const bool starts_digit =
      is_suspected || (header.marker && duration <= std::max(StreamTime{parameters_.ptime_ms}, kMaxFirstDuration));
  // A digit that is as old as its anchor may have begun on the previous source.
  const bool follows_anchor =
      mapped_timestamp && mapping_->checkpoint.get_timestamp_lead(*mapped_timestamp, mapping_->anchor.time) > 0ms;
  if (!follows_anchor && !starts_digit && may_repeat_digit(header, event, context)) return std::nullopt;

  if (!mapped_timestamp && !starts_digit && (!sent || is_other_source)) {
    split = {hash_word(to_underlying(sent ? sent->anchor.source_ssrc : mapping_->anchor.source_ssrc)), 0,
             event.duration, event.code, is_anchored() ? Origin::any_source : Origin::pin_start};
  } else if (split.origin == Origin::any_source || split.origin == Origin::pin_start) {
    split.origin = Origin::earlier_source;
  }
  // A digit whose start no relay has sent follows the audio. The next segment of a long event has no marker either.
  const bool lacks_start = !header.marker && (sent ? sent->duration != UINT16_MAX : !local_.has_predecessor);
  if (mapped_timestamp && (!lacks_start || subtract_serial(*mapped_timestamp, hot_.highest_timestamp) >= 0)) {
    return mapped_timestamp;
  }
  return get_insertion_timestamp(context.now);
}

bool Stream::has_digit_of_other_source(Ssrc ssrc) const {
  return local_.digit && (local_.digit->anchor.source_ssrc != ssrc || local_.is_digit_of_earlier_pin);
}

// Returns whether the start of this packet's digit may have been sent by an earlier active or from another source.
bool Stream::may_repeat_digit(const packet::RtpHeader& header, packet::TelephoneEvent event,
                              const Context& context) const {
  const StreamTime duration = to_stream_time(event.duration, parameters_.clock_rate);
  const auto& sent = local_.digit;
  if (!sent) {
    const StreamTime earliest_start_time = context.now - duration - (header.marker ? 0ms : kStartTimeTolerance);
    return local_.has_predecessor && (earliest_start_time < context.predecessor_end_time || may_be_within_digit());
  }
  const bool starts_after_end = sent->is_end && !event.is_end && get_elapsed_time(sent->time, context.now) >= duration;
  return has_digit_of_other_source(header.ssrc) && may_be_within_digit() && !starts_after_end;
}

// Returns whether a packet of another source continues the latest digit sent.
bool Stream::continues_sent_digit(const packet::RtpHeader& header, packet::TelephoneEvent event, StreamTime now) const {
  const SentDigit& sent = *local_.digit;
  if (event.code != sent.code) return false;
  const StreamTime elapsed_time = get_elapsed_time(sent.time, now);
  if (sent.is_end) {
    return event.is_end && event.duration == sent.duration && !header.marker && elapsed_time < kStartTimeTolerance;
  }
  const bool is_later = event.duration > sent.duration || event.is_end;
  return elapsed_time <
         to_stream_time(event.duration, parameters_.clock_rate) + (is_later ? kStartTimeTolerance : kMinDigitPause);
}

// Returns whether a packet may belong to the part of `split_digit` that has not been sent. A new digit can start with
// the same packets, but it passes the split's duration or ends, and is sent from there on.
bool Stream::may_precede_split(const packet::RtpHeader& header, packet::TelephoneEvent event) const {
  using Origin = SplitDigit::Origin;
  const SplitDigit& split = local_.split_digit;
  if (split.origin == Origin::none || split.origin == Origin::known || event.code != split.code || event.is_end ||
      event.duration >= split.duration) {
    return false;
  }
  if (is_previous_source(header.ssrc) || split.ssrc_hash == hash_word(to_underlying(header.ssrc))) return true;
  if (split.origin == Origin::pin_start) return !local_.digit->is_end;
  if (split.origin != Origin::any_source) return false;
  // A source of both audio and digits has superseded the previous audio source.
  const Anchor& anchor = mapping_->anchor;
  if (anchor.source_ssrc == local_.digit->anchor.source_ssrc) return false;
  // If the audio's source has changed since the digit, an unknown SSRC is the event source that came with it.
  return get_elapsed_time(local_.digit->time, anchor.time) <= 0ms;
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
  // An earlier active may have sent a digit of the anchored source without a DigitAnchor.
  if (mapping.digit != digit) local_.is_digit_anchor_unused = !is_current_source(digit.source_ssrc);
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
  if (local_.is_position_inherited) mapping.band = Band::provisional;
  local_.is_position_inherited = false;
  propose_mapping(mapping, now);
  return Verdict::hold;
}

}  // namespace pomona::continuity
