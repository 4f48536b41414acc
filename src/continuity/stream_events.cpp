// The part of Stream that gives RFC 4733 events their output counters. DigitMapper decides which digit a packet is of.
//
// An event that fits the anchored source is mapped like its audio. Any other event is inserted: it takes the next
// output sequence number and a timestamp from a committed DigitAnchor. An event never starts an Anchor, because its
// timestamp lags real time and its source may carry no audio.
#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

// One commit reserves this many sequence numbers for inserted packets.
constexpr std::uint16_t kSequenceReservation = 16;
// Leaves a packet that turns out to start a digit time for its commit, before the data plane drops it at 200 ms.
constexpr StreamTime kMaxUndecidedTime = 150ms;
// The duration field is full after 1,365 ms at 48 kHz.
constexpr StreamTime kMinWrapTime = 1s;

}  // namespace

Verdict Stream::translate_event(InputPacket& packet, const Context& context) {
  const StreamTime now = context.now;
  const auto event = packet::parse_telephone_event(packet.payload);
  if (!event) return Verdict::malformed_event;
  DigitPacket digit_packet{packet.header,       *event,
                           packet.arrival_time, to_stream_time(event->duration, packet.clock_rate),
                           get_ptime(),         hot_.highest_sequence};
  const RtpCounters mapped = map_counters(packet.header);
  const bool is_anchored_source = is_current_source(packet.header.ssrc);
  if (is_anchored_source) {
    digit_packet.start_ssrc = mapping_->anchor.previous_ssrc;
  } else if (is_anchored() && digit_packet.estimate_start_time() - kStartTimeTolerance <
                                  std::max(mapping_->anchor.time.extend_near(now), context.predecessor_end_time)) {
    digit_packet.start_ssrc = packet.header.ssrc;
  }
  const std::int32_t mapped_step = subtract_serial(mapped.sequence, hot_.highest_sequence);
  const bool continues_source = is_unanchored_source(packet.header.ssrc) && local_.has_sent_packet;
  digit_packet.follows_own_audio = continues_source && get_audio_time() - context.predecessor_end_time > 0ms &&
                                   mapped_step > 0 && mapped_step <= kMaxNeighborDistance &&
                                   subtract_serial(mapped.timestamp, hot_.highest_timestamp) > 0;
  // A digit that audio has overtaken as a whole is inserted at its end.
  const bool is_late = is_anchored_source && is_late_event(digit_packet, mapped, now);
  if (is_late && (!event->is_end || local_.digits.may_have_passed(digit_packet))) {
    local_.sequencer.record_late_packet(packet.get_arrival());
    return Verdict::late_or_duplicate;
  }
  const bool fits_anchor = is_anchored_source && can_map_event(mapped, now);
  // An event's timestamp does not show whether the previous active has overtaken it.
  const bool is_inserted = !fits_anchor || local_.is_position_inherited;
  const std::uint32_t sequence = is_inserted ? hot_.highest_sequence + 1 : mapped.sequence;

  if (is_inherited_digit_overtaken(digit_packet)) return Verdict::repeated_digit;
  const auto anchored_timestamp = find_anchored_timestamp(digit_packet);
  auto mapped_timestamp = fits_anchor ? map_digit_timestamp(digit_packet, now) : std::nullopt;
  if (fits_anchor && !mapped_timestamp) mapped_timestamp = find_inherited_timestamp(digit_packet, now);
  // A digit that is as old as its anchor may have begun on the previous source.
  digit_packet.has_known_start = (anchored_timestamp && !local_.is_digit_anchor_unused) ||
                                 (mapped_timestamp && mapped_timestamp != mapping_->anchor.first_timestamp);
  DigitMatch match = local_.digits.classify_packet(digit_packet, context.predecessor_end_time);
  if (match == DigitMatch::unknown_timestamp && is_unanchored_source(packet.header.ssrc)) {
    mapped_timestamp = find_unanchored_timestamp(digit_packet, now);
    digit_packet.has_known_start = mapped_timestamp.has_value();
    if (mapped_timestamp) match = DigitMatch::new_digit;
  }
  if (match == DigitMatch::late || match == DigitMatch::undecided) {
    const StreamTime end_time = packet.arrival_time + kMaxUndecidedTime;
    return match == DigitMatch::undecided && now < end_time ? wait_until(end_time) : Verdict::late_or_duplicate;
  }
  // The digit's own packets are not consecutive if audio is interleaved.
  const bool has_mapped_step = !is_inserted || (continues_source && mapped_step == 1);
  const std::int32_t step = has_mapped_step ? mapped_step : local_.digits.get_sequence_step(digit_packet, match);
  if (const auto verdict = wait_for_predecessors(packet, step, now)) {
    // The missing audio may need a new anchor, and only the present one gives an inherited digit its timestamp.
    const bool depends_on_anchor = local_.digits.is_history_inherited() && !is_inserted && !anchored_timestamp &&
                                   digit_packet.has_known_start && !packet.header.marker &&
                                   subtract_serial(*mapped_timestamp - 1, hot_.highest_timestamp) <= 0;
    if (!depends_on_anchor || (mapping_->digit && mapping_->digit->key == digit_packet.get_key())) return *verdict;
    return propose_digit({digit_packet.get_key(), *mapped_timestamp}, /*is_new=*/false, /*is_inserted=*/false,
                         /*has_counter_jump=*/false, context);
  }
  if (match == DigitMatch::unknown_timestamp) {
    local_.digits.record_packet(digit_packet, match, std::nullopt);
    return Verdict::repeated_digit;
  }

  const auto segment_timestamp = local_.digits.find_segment_timestamp(digit_packet);
  const DigitAnchor digit{
      digit_packet.get_key(),
      match == DigitMatch::latest_digit
          ? local_.digits.get_latest_digit()->output_timestamp
          : anchored_timestamp.value_or(mapped_timestamp.value_or(select_insertion_timestamp(segment_timestamp, now)))};
  if (!is_derivable(digit, is_inserted)) {
    // The wait for missing audio is over. Sending it during the commit would overtake the digit's timestamp.
    if (!is_inserted && step < kMaxNeighborDistance && !local_.is_anchor_unused) hot_.highest_sequence = sequence - 1;
    return propose_digit(digit, match == DigitMatch::new_digit && !digit_packet.has_known_start, is_inserted,
                         /*has_counter_jump=*/is_anchored_source && is_inserted && !is_late, context);
  }
  if (const auto verdict = wait_for_window(packet, {sequence, digit.output_timestamp}, context)) return *verdict;

  if (is_inserted) ++hot_.sequence_offset;
  if (continues_source) hot_.sequence_offset = sequence - packet.header.sequence_number;
  const bool is_segment = segment_timestamp || local_.digits.expects_segment();
  packet.header.marker = match == DigitMatch::new_digit &&
                         (packet.header.marker || (local_.digits.may_have_dropped_start(digit_packet) && !is_segment));
  local_.is_digit_anchor_unused = false;
  digit_packet.output_sequence = sequence - 1;
  local_.digits.record_packet(digit_packet, match, digit.output_timestamp);
  emit_packet(packet, {sequence, digit.output_timestamp});
  return Verdict::forward;
}

// Returns whether every relay can derive a packet's counters from the committed mapping.
bool Stream::is_derivable(const DigitAnchor& digit, bool is_inserted) const {
  if (!mapping_ || (is_inserted && (local_.is_position_inherited || !has_reserved_sequence()))) return false;
  if (mapping_->digit && mapping_->digit->key == digit.key) return mapping_->digit == digit;
  return !is_inserted && mapping_->timing == Timing::source &&
         digit.output_timestamp == digit.key.input_timestamp + hot_.timestamp_offset;
}

// For a packet of the anchored source. A sender that replays recorded digits steps back too, but after a pause.
bool Stream::is_late_event(const DigitPacket& packet, RtpCounters counters, StreamTime now) const {
  const std::int32_t step = subtract_serial(counters.sequence, hot_.highest_sequence);
  if (local_.is_position_inherited || local_.lacks_offsets || step > 0) return false;
  const bool is_of_inserted_digit = mapping_->digit && mapping_->digit->key == packet.get_key() &&
                                    mapping_->digit->output_timestamp != counters.timestamp;
  if (is_of_inserted_digit) return false;
  const StreamTime age = to_stream_time(subtract_serial(hot_.highest_timestamp, counters.timestamp), get_clock_rate());
  const bool is_recent = step > -kMaxMisorder && age >= 0ms && age <= packet.duration + kMaxReorderDelay &&
                         packet.arrival_time - get_audio_time() <= kMaxReorderDelay &&
                         // A source sends at most one packet per millisecond.
                         (step > -kMaxNeighborDistance || age >= -step * 1ms);
  return is_recent || is_overtaken_by_backlog(counters, now);
}

// Returns whether an event of the anchored source can keep its mapped sequence number.
bool Stream::can_map_event(RtpCounters counters, StreamTime now) const {
  if (!local_.is_position_inherited) {
    const std::int32_t step = subtract_serial(counters.sequence, hot_.highest_sequence);
    return step > 0 && step <= kMaxSequenceStep;
  }
  const StreamTime lead = mapping_->checkpoint.get_timestamp_lead(counters.timestamp, now);
  return !local_.lacks_offsets && can_resume_sequence(counters.sequence) && lead >= -kMaxTimestampAge &&
         lead <= kMaxTimestampLead;
}

// Returns the highest of `timestamp` and those of the digits. A digit so old that the timestamps have wrapped does not
// count.
std::uint32_t Stream::include_digits(std::uint32_t timestamp, StreamTime now) const {
  if (!mapping_) return timestamp;
  for (const auto& digit : {local_.digits.get_latest_digit(), mapping_->digit}) {
    if (digit && mapping_->checkpoint.get_timestamp_lead(digit->output_timestamp, now) <= kMaxTimestampLead) {
      timestamp = get_later_serial(digit->output_timestamp, timestamp);
    }
  }
  return timestamp;
}

// Audio during a digit may have the digit's own timestamp.
RtpCounters Stream::get_passed_counters(StreamTime now) const {
  return {hot_.highest_sequence, get_later_serial(hot_.highest_timestamp, get_highest_timestamp(now) - 1)};
}

// Returns a timestamp for a digit that starts at `now`. It is one tick below that of the anchored source's next audio
// packet, even if that is slightly late.
std::uint32_t Stream::get_insertion_timestamp(StreamTime now) const {
  if (!mapping_) return get_next_timestamp(now);
  return get_next_timestamp(now - std::max(now - get_audio_time(), 0ms) % get_ptime()) - 1;
}

// A further segment starts where the previous one ends, unless that is ahead of real time.
std::uint32_t Stream::select_insertion_timestamp(std::optional<std::uint32_t> segment_timestamp, StreamTime now) const {
  const std::uint32_t timestamp = get_insertion_timestamp(now);
  const bool fits =
      segment_timestamp && subtract_serial(*segment_timestamp, timestamp + 2 * get_ticks_per_packet()) <= 0;
  return fits ? *segment_timestamp : timestamp;
}

// Returns whether `packet` is of a digit that an earlier active has committed, and this relay has since sent audio that
// rules out the committed timestamp. Another timestamp could double the digit.
bool Stream::is_inherited_digit_overtaken(const DigitPacket& packet) const {
  if (!local_.has_sent_packet || local_.has_proposed_digit || local_.digits.get_latest_digit() || !mapping_->digit ||
      mapping_->digit->key != packet.get_key()) {
    return false;
  }
  const std::uint32_t timestamp = mapping_->digit->output_timestamp;
  const StreamTime age = -mapping_->checkpoint.get_timestamp_lead(timestamp, packet.estimate_start_time());
  const bool is_mapped = is_current_source(packet.header.ssrc) && !local_.lacks_offsets;
  const RtpCounters mapped = map_counters(packet.header);
  const bool follows_audio = is_mapped && subtract_serial(mapped.timestamp, hot_.highest_timestamp) > 0;
  const bool is_reordered = is_mapped && hot_.highest_sequence - mapped.sequence < kMaxNeighborDistance;
  // A start that follows the audio has not been sent, and audio that follows the start may be interleaved.
  return subtract_serial(timestamp, hot_.highest_timestamp) < 0 &&
         ((age < kMinReplayInterval && packet.header.marker != follows_audio) ||
          (is_reordered && !packet.header.marker));
}

// Returns whether `ssrc` is that of an anchor which has ended. The sender of a bridged call goes on under a new pin.
bool Stream::is_unanchored_source(Ssrc ssrc) const {
  return has_anchor_of_earlier_pin() && ssrc == mapping_->anchor.source_ssrc;
}

// Returns the timestamp that the previous active has given a digit in progress, if this relay has replaced that relay's
// anchor before it received any packet of the digit.
std::optional<std::uint32_t> Stream::find_inherited_timestamp(const DigitPacket& packet, StreamTime now) const {
  if (!local_.has_replaced_inherited_anchor || local_.has_replaced_source || !local_.digits.is_history_inherited() ||
      packet.header.marker || !mapping_->anchor.starts_after(map_counters(packet.header).timestamp, now)) {
    return std::nullopt;
  }
  const std::uint32_t timestamp = packet.header.timestamp + local_.previous_timestamp_offset;
  const bool was_mapped = subtract_serial(timestamp, local_.previous_first_timestamp) > 0 &&
                          mapping_->anchor.starts_after(timestamp, now) &&
                          mapping_->checkpoint.get_timestamp_lead(timestamp, now) >= -kMaxTimestampAge &&
                          include_digits(timestamp - 1, now) == timestamp - 1;
  return was_mapped ? std::optional(timestamp) : std::nullopt;
}

// The same for a source that goes on after its anchor has ended. The previous active has either mapped the digit by
// that anchor, or committed another timestamp for it.
std::optional<std::uint32_t> Stream::find_unanchored_timestamp(const DigitPacket& packet, StreamTime now) const {
  if (local_.has_replaced_inherited_anchor) return find_inherited_timestamp(packet, now);
  if (!local_.digits.is_history_inherited() || mapping_->timing == Timing::relay) return std::nullopt;
  const Checkpoint& checkpoint = mapping_->checkpoint;
  const std::uint32_t timestamp = packet.header.timestamp + mapping_->anchor.timestamp_offset;
  const std::optional<DigitAnchor>& digit = mapping_->digit;
  const bool may_be_committed_digit =
      digit && digit->key.code == packet.event.code &&
      timestamp - digit->output_timestamp < to_ticks(kStartTimeTolerance, get_clock_rate());
  // Another engine may have the same SSRC and unrelated timestamps.
  const bool is_plausible = checkpoint.get_timestamp_lead(timestamp, now) < kTimestampWindow &&
                            !is_lagging(timestamp, packet.estimate_start_time() - kStartTimeTolerance);
  const bool was_mapped = !mapping_->anchor.starts_after(timestamp - 1, now) && !may_be_committed_digit &&
                          include_digits(timestamp - 1, now) == timestamp - 1;
  return is_plausible && was_mapped ? std::optional(timestamp) : std::nullopt;
}

bool Stream::ends_digit_of_earlier_pin(const packet::RtpPacket& rtp, PinToken pin_token, const Context& context) const {
  const auto event = packet::parse_telephone_event(rtp.payload);
  return local_.epoch == context.epoch && pin_token != PinToken::none && has_anchor_of_earlier_pin() &&
         pin_token == mapping_->anchor.pin_token && is_event_type(rtp.header.payload_type) && event && event->is_end &&
         local_.digits.is_in_progress({rtp.header.ssrc, rtp.header.timestamp, event->code}, context.now);
}

// Returns whether `audio` is at most `max_delay` ticks before a digit that this relay has yet to send, and whose
// timestamp it must keep because an earlier active may have used it. A new anchor would put `audio` ahead of that.
bool Stream::precedes_fixed_digit(const packet::RtpHeader& audio, std::uint32_t max_delay) const {
  if (!local_.has_proposed_digit || local_.is_digit_anchor_unused || local_.has_sent_packet || !mapping_ ||
      !mapping_->digit) {
    return false;
  }
  const DigitKey& key = mapping_->digit->key;
  return key.source_ssrc == audio.ssrc && key.input_timestamp - audio.timestamp - 1 < max_delay;
}

// Returns the timestamp of the committed DigitAnchor, if this relay has yet to use it and `packet` is of its digit.
std::optional<std::uint32_t> Stream::find_anchored_timestamp(const DigitPacket& packet) const {
  if (!mapping_ || !mapping_->digit || mapping_->digit->key != packet.get_key()) return std::nullopt;
  const std::uint32_t timestamp = mapping_->digit->output_timestamp;
  // Audio overtakes the timestamp if it precedes the digit, or if the packets that waited for the commit have expired.
  const bool is_overtaken = subtract_serial(timestamp, hot_.highest_timestamp) < 0;
  if (is_overtaken && (local_.is_digit_anchor_unused || (packet.header.marker && local_.has_sent_packet)))
    return std::nullopt;
  if (local_.is_digit_anchor_unused) return timestamp;
  // A later digit can have the same key.
  const StreamTime age = -mapping_->checkpoint.get_timestamp_lead(timestamp, packet.estimate_start_time());
  const auto latest = local_.digits.get_latest_digit();
  const bool may_wrap_duration = !packet.header.marker && age >= kMinWrapTime;
  return !latest && (!packet.claims_start() || age < kMinReplayInterval || may_wrap_duration) ? std::optional(timestamp)
                                                                                              : std::nullopt;
}

// Returns the timestamp that the Anchor gives a new digit, unless the digit began before the Anchor or does not fit the
// stream. Every relay gets the same timestamp, however late the packet is.
std::optional<std::uint32_t> Stream::map_digit_timestamp(const DigitPacket& packet, StreamTime now) const {
  const std::uint32_t timestamp = map_counters(packet.header).timestamp;
  const Checkpoint& checkpoint = mapping_->checkpoint;
  if (mapping_->timing == Timing::relay || mapping_->anchor.starts_after(timestamp, now) ||
      checkpoint.get_timestamp_lead(timestamp, now) >= kTimestampWindow ||
      include_digits(timestamp - 1, now) != timestamp - 1) {
    return std::nullopt;
  }
  if (local_.is_position_inherited) return timestamp;
  // Until audio has been sent at the anchor's clock rate, a receiver counts the elapsed time at the previous one.
  if (hot_.clock_rate < get_clock_rate() && subtract_serial(timestamp, get_next_timestamp(now)) > 0)
    return std::nullopt;
  // Audio that is sent during a digit may be ahead of its start. A digit whose start no relay has sent follows the
  // audio.
  const bool may_precede_audio =
      packet.header.marker || local_.digits.is_history_inherited() || local_.digits.expects_segment();
  const StreamTime allowance = may_precede_audio ? packet.duration + kStartTimeTolerance : 0ms;
  const bool fits = subtract_serial(timestamp + to_ticks(allowance, get_clock_rate()), hot_.highest_timestamp) >= 0;
  return fits ? std::optional(timestamp) : std::nullopt;
}

// Each inserted packet raises the anchored source's sequence offset by one, up to the committed offset. A new active
// uses the committed offset, so it steps forward by at most the unused reservation.
bool Stream::has_reserved_sequence() const {
  return !is_anchored() || hot_.sequence_offset != static_cast<std::uint16_t>(mapping_->anchor.sequence_offset);
}

Verdict Stream::propose_digit(const DigitAnchor& digit, bool is_new, bool is_inserted, bool has_counter_jump,
                              const Context& context) {
  if (local_.proposal) return Verdict::hold;
  Mapping mapping = copy_mapping();
  const bool starts_digit = mapping.digit != digit && is_new;
  const bool is_unused = mapping.digit != digit ? starts_digit : local_.is_digit_anchor_unused;
  // The anchored source needs a new anchor if its counters have jumped, or if a packet above an inherited position
  // overtakes it.
  if (local_.is_position_inherited || (starts_digit && has_counter_jump)) {
    mapping.anchor.pin_token = PinToken::none;
  }
  mapping.digit = digit;
  local_.has_proposed_digit = true;
  if (is_inserted) mapping.anchor.sequence_offset = get_sequence_offset() + kSequenceReservation;
  const std::uint32_t sequence = hot_.highest_sequence + 1;
  if (!mapping_ || local_.is_position_inherited) {
    mapping.checkpoint = make_checkpoint({sequence, get_next_timestamp(context.now)}, context.now);
  }
  if (mapping.anchor.pin_token != parameters_.pin_token) {
    // Without an anchor, record_outage cannot stop this window, and no audio needs it to move.
    mapping.checkpoint.sequence = sequence;
    mapping.checkpoint.packets_per_kilosecond = 0;
  }
  start_above_position(mapping);
  propose_mapping(mapping, context, RtpCounters{sequence, digit.output_timestamp});
  local_.is_digit_anchor_unused = is_unused;
  return Verdict::hold;
}

}  // namespace pomona::continuity
