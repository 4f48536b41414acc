// The part of Stream that handles audio: it anchors sources, and corrects clocks that do not follow real time.
#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

// Four corrections in quick succession reach kMaxCorrectionScore; one per 10 s never does.
constexpr int kScorePerCorrection = 10;
// After a shorter pause, no packet of a stream with ordinary jitter lags by kMaxTimestampLag.
constexpr StreamTime kMinBacklogPause = kMaxTimestampLag - kTimestampWindow / 2;
// Also the most audio that an engine loses if it restarts with the SSRC and the recent counters of its predecessor.
constexpr StreamTime kMaxDelayAcrossPins = 100ms;

}  // namespace

Verdict Stream::translate_audio(InputPacket& packet, const Context& context) {
  if (may_repeat_sent_audio(packet, context)) return Verdict::late_or_duplicate;
  if (is_previous_source(packet.header.ssrc)) return restart_if_confirmed(packet, context);
  if (!is_current_source(packet.header.ssrc) || (local_.lacks_offsets && !local_.is_position_reported)) {
    // While it waited for confirmation, a later digit has ended its anchor.
    if (!is_anchored() && local_.sequencer.is_restart_candidate(packet.get_arrival()))
      return Verdict::unconfirmed_source;
    // A source that goes on under a new pin, as that of a call that has moved, may have had this packet overtaken.
    if (is_source_of_earlier_pin(packet.header.ssrc) && local_.has_sent_packet &&
        packet.arrival_time - get_audio_time() < kMaxDelayAcrossPins &&
        is_late_audio(map_counters(packet.header), context.now)) {
      return Verdict::late_or_duplicate;
    }
    if (may_precede_local_anchor_audio(packet.arrival_time, context)) return Verdict::late_or_duplicate;
    const std::uint32_t max_delay = to_ticks(kMaxReorderDelay, packet.clock_rate);
    if (local_.digits.has_overtaken_audio(packet.header, max_delay) || precedes_fixed_digit(packet.header, max_delay))
      return Verdict::late_or_duplicate;
    if (const auto verdict = wait_for_predecessors(packet, 1, context.now)) return *verdict;
    return start_source(packet, context);
  }
  if (local_.lacks_offsets) {
    if (local_.is_position_inherited) hot_.sequence_offset = hot_.highest_sequence + 1 - packet.header.sequence_number;
    hot_.timestamp_offset = get_next_timestamp(packet.arrival_time) - packet.header.timestamp;
  }
  return translate_anchored_audio(packet, context);
}

// Decides whether it is the turn of `packet`, and whether the anchor still applies to it.
Verdict Stream::translate_anchored_audio(InputPacket& packet, const Context& context) {
  const StreamTime now = context.now;
  const Arrival arrival = packet.get_arrival();
  const RtpCounters counters = map_counters(packet.header);
  const std::int32_t step = subtract_serial(counters.sequence, hot_.highest_sequence);
  PacketSequencer& sequencer = local_.sequencer;
  // The first packets of a source can be reordered too.
  if (local_.is_anchor_unused && local_.is_source_new && step <= 0 && step > -kMaxNeighborDistance) {
    return propose_anchor(arrival, packet.clock_rate, context);
  }
  if (is_late_audio(counters, now)) {
    sequencer.record_late_packet(arrival);
    return Verdict::late_or_duplicate;
  }

  const bool has_same_clock = packet.clock_rate == get_clock_rate();
  // Without a pause in the arrivals, a lag is the source's own.
  const bool lags = has_same_clock && is_lagging(counters.timestamp, now) &&
                    (!local_.has_sent_packet || packet.arrival_time - get_audio_time() > kMinBacklogPause);
  if (sequencer.detect_backlog(arrival, lags, packet.clock_rate) && lags) return Verdict::stale_audio;

  const bool is_inherited = local_.is_position_inherited;
  const bool fits_sequence =
      is_inherited ? can_resume_sequence(counters.sequence) : step > 0 && step <= kMaxSequenceStep;
  // Restarted counters have no missing predecessor, but must follow a packet that still waits for one.
  if (const auto verdict = wait_for_predecessors(packet, fits_sequence ? step : 1, now)) return *verdict;
  if (!fits_sequence) {
    // After a long loss, the timestamp still identifies the source.
    const bool is_new = subtract_serial(counters.sequence, is_inherited ? passed_.sequence : hot_.highest_sequence) > 0;
    return is_new && fits_timestamp(counters.timestamp, now) ? propose_anchor(arrival, packet.clock_rate, context)
                                                             : restart_if_confirmed(packet, context);
  }

  if (const StreamTime decision_time = sequencer.get_backlog_decision_time(arrival, now); lags && now < decision_time) {
    sequencer.start_wait(packet.header, decision_time);
    return wait_until(decision_time);
  }
  const StreamTime lead = mapping_->checkpoint.get_timestamp_lead(counters.timestamp, now);
  const bool may_be_stray = is_inherited ? lead > kMaxTimestampLead || lead < -kMaxTimestampAge
                                         : (step > kMaxNeighborDistance ||
                                            sequencer.follows_restart_candidate(arrival, hot_.highest_sequence)) &&
                                               !fits_timestamp(counters.timestamp, now);
  if (may_be_stray) return restart_if_confirmed(packet, context);
  if (!has_same_clock) return propose_anchor(arrival, packet.clock_rate, context, /*keeps_lag=*/true);
  return send_anchored_audio(packet, counters, context);
}

Verdict Stream::send_anchored_audio(InputPacket& packet, RtpCounters counters, const Context& context) {
  const StreamTime now = context.now;
  if (mapping_->timing == Timing::relay && !local_.lacks_offsets) {
    if (local_.correction_score == 0) return propose_anchor(packet.get_arrival(), packet.clock_rate, context);
    counters.timestamp = correct_timestamp(packet, counters, now);
  }
  if (!fits_timestamp(counters.timestamp, now) || has_slow_clock(packet, counters.timestamp)) {
    return correct_clock(packet, counters.timestamp, context);
  }
  if (local_.is_position_inherited && !local_.lacks_offsets) {
    if (const auto verdict = check_first_audio(packet, counters, context)) return *verdict;
  }

  raise_peak_lead(mapping_->checkpoint.get_timestamp_lead(counters.timestamp, packet.arrival_time));
  if (mapping_->checkpoint.get_timestamp_lead(counters.timestamp, now) > kTimestampThreshold && !local_.proposal) {
    if (has_fast_clock(packet, counters)) local_.correction_score = kMaxCorrectionScore;
    count_correction();
    advance_checkpoint(counters, context);
  }
  if (const auto verdict = wait_for_window(packet, counters, context)) return *verdict;

  resume_position(counters.sequence);
  emit_audio(packet, counters);
  if (mapping_->is_provisional() && !local_.proposal) {
    Mapping mapping = copy_mapping();
    mapping.window = Window::full;
    propose_mapping(mapping, context);
  }
  return Verdict::forward;
}

// Restarted counters can step back too. A late packet differs from them in that its timestamp has just been passed. In
// case of doubt, restart_if_confirmed() decides.
bool Stream::is_late_audio(RtpCounters counters, StreamTime now) const {
  RtpCounters latest{hot_.highest_sequence, get_highest_timestamp(now)};
  if (local_.is_anchor_unused) latest.timestamp = mapping_->anchor.first_timestamp;
  if (local_.is_position_inherited) latest = passed_;
  const std::uint32_t distance = latest.sequence - counters.sequence;
  const std::uint32_t delay = latest.timestamp - counters.timestamp;
  // A neighbor also counts as late after a long pause, or if its clock is slow.
  if (distance < kMaxNeighborDistance && delay <= to_ticks(kMaxTimestampAge, get_clock_rate())) {
    const std::uint32_t interval = get_ticks_per_packet();
    const std::uint32_t audio_delay = std::min(delay, hot_.highest_timestamp - counters.timestamp);
    // An unused anchor's first timestamp is one packet after `latest.sequence`.
    if (audio_delay <= distance * interval || (local_.is_anchor_unused && delay <= (distance + 1) * interval) ||
        audio_delay % interval == 0)
      return true;
  }
  if (local_.is_position_inherited) return false;
  return (distance < kMaxMisorder && delay <= to_ticks(kMaxReorderDelay, get_clock_rate()) &&
          is_aligned(counters, now)) ||
         is_overtaken_by_backlog(counters, now);
}

bool Stream::is_lagging(std::uint32_t timestamp, StreamTime now) const {
  const auto lags_mapping = [&](const std::optional<Mapping>& mapping) {
    return mapping && mapping->checkpoint.get_timestamp_lead(timestamp, now) < -kMaxTimestampLag;
  };
  return lags_mapping(mapping_) || lags_mapping(local_.proposal);
}

// Its lag builds up in short steps. Making up for that at once would be heard as silence.
bool Stream::has_slow_clock(const InputPacket& packet, std::uint32_t timestamp) const {
  const StreamTime step = to_stream_time(subtract_serial(timestamp, hot_.highest_timestamp), get_clock_rate());
  return mapping_->timing == Timing::source && local_.has_sent_packet && step > 0ms && step < get_ptime() &&
         packet.arrival_time - get_audio_time() < kTimestampWindow &&
         mapping_->checkpoint.get_timestamp_lead(timestamp, packet.arrival_time) < -kTimestampThreshold;
}

// For a packet that leads the checkpoint. A burst builds up a lead by short intervals, and a fast clock by long steps.
bool Stream::has_fast_clock(const InputPacket& packet, RtpCounters counters) const {
  const StreamTime step = to_stream_time(subtract_serial(counters.timestamp, hot_.highest_timestamp), get_clock_rate());
  return local_.has_sent_packet && counters.sequence == hot_.highest_sequence + 1 && step > get_ptime() &&
         abs(packet.arrival_time - get_audio_time() - get_ptime()) < (step - get_ptime()) / 4 &&
         local_.correction_score > 0;
}

bool Stream::fits_timestamp(std::uint32_t timestamp, StreamTime now) const {
  const bool advances = local_.is_position_inherited || subtract_serial(timestamp, hot_.highest_timestamp) > 0;
  return advances && subtract_serial(timestamp, include_digits(timestamp, now)) >= 0 && !is_lagging(timestamp, now) &&
         mapping_->permits_timestamp(timestamp, now);
}

// Returns the timestamp for a packet that starts a source at `time`. Elapsed time counts at the previous clock rate
// (RFC 7160 section 4.2).
std::uint32_t Stream::get_next_timestamp(StreamTime time) const {
  const std::uint32_t clock_rate = hot_.clock_rate;
  // A step of 2^31 or more would read as a step back.
  const StreamTime elapsed_time = std::min(time - get_audio_time(), to_stream_time(1 << 30, clock_rate));
  // An inherited position is no packet, so no ptime has to follow it.
  const StreamTime min_step = local_.has_sent_packet ? get_ptime() : 1ms;
  return get_later_serial(hot_.highest_timestamp + to_ticks(elapsed_time, clock_rate),
                          get_highest_timestamp(time) + to_ticks(min_step, clock_rate));
}

// For Timing::relay. Takes the source's step or the signaled ptime, whichever is closer to real time.
std::uint32_t Stream::correct_timestamp(const InputPacket& packet, RtpCounters counters, StreamTime now) {
  const Checkpoint& checkpoint = mapping_->checkpoint;
  const auto get_error = [&](std::uint32_t value) {
    return abs(checkpoint.get_timestamp_lead(value, packet.arrival_time));
  };
  const std::uint32_t nominal_step =
      to_ticks((counters.sequence - hot_.highest_sequence) * get_ptime(), get_clock_rate());
  RtpCounters corrected{counters.sequence,
                        std::ranges::min({counters.timestamp, hot_.highest_timestamp + nominal_step}, {}, get_error)};
  // Steps of one ptime never make up for a lag, but a pause can hide it.
  const bool follows_pause = packet.arrival_time - get_audio_time() > kTimestampThreshold + get_ptime();
  if (get_error(corrected.timestamp) > (follows_pause ? kPositionTimestampWindow : kTimestampThreshold)) {
    corrected.timestamp = checkpoint.predict_timestamp(packet.arrival_time);
  }
  corrected.lower_to(apply_position_limits(corrected, std::max(now, packet.arrival_time + kWaitTimeout)));
  const std::uint32_t timestamp = get_later_serial(corrected.timestamp, get_highest_timestamp(now) + 1);
  if (timestamp != counters.timestamp) local_.correction_score = kMaxCorrectionScore;
  return timestamp;
}

void Stream::count_correction() {
  local_.correction_score = std::min<int>(local_.correction_score + kScorePerCorrection, kMaxCorrectionScore);
}

Verdict Stream::start_source(InputPacket& packet, const Context& context) {
  const bool is_local = may_use_local_anchor(packet);
  local_.is_source_new = true;
  local_.digits.record_audio_source(packet.header.ssrc,
                                    is_anchored() ? mapping_->anchor.source_ssrc : packet.header.ssrc);
  propose_anchor(packet.get_arrival(), packet.clock_rate, context);
  return is_local ? start_local_anchor(packet, context) : Verdict::hold;
}

Verdict Stream::restart_if_confirmed(const InputPacket& packet, const Context& context) {
  // Two stray packets must not replace each other's anchors in turn.
  if (local_.is_anchor_unused && packet.arrival_time - local_.proposal_time <= 0ms) return Verdict::unconfirmed_source;
  const ShortTime audio_time = local_.has_sent_packet ? get_audio_time() : packet.arrival_time;
  const auto [first_packet, end_time] = local_.sequencer.confirm_restart(
      packet.get_arrival(),
      {mapping_->anchor.source_ssrc, static_cast<std::uint16_t>(hot_.highest_sequence), audio_time}, get_ptime(),
      context.now);
  if (first_packet) {
    return propose_anchor(*first_packet,
                          parameters_.payload_types.get_class(first_packet->header.payload_type).clock_rate, context);
  }
  return context.now < end_time ? wait_until(end_time) : Verdict::unconfirmed_source;
}

// Proposes an anchor for the next packet of the anchored source, whose mapped `timestamp` does not fit.
Verdict Stream::correct_clock(const InputPacket& packet, std::uint32_t timestamp, const Context& context) {
  if (local_.proposal) return Verdict::hold;
  const bool is_slow = has_slow_clock(packet, timestamp);
  const bool is_stopped = timestamp == hot_.highest_timestamp && local_.correction_score > 0;
  if (is_slow || is_stopped) local_.correction_score = kMaxCorrectionScore;
  if (!mapping_->is_provisional()) count_correction();
  return propose_anchor(packet.get_arrival(), packet.clock_rate, context, /*keeps_lag=*/true);
}

Verdict Stream::propose_anchor(const Arrival& arrival, std::uint32_t clock_rate, const Context& context,
                               bool keeps_lag) {
  if (local_.proposal) return Verdict::hold;
  const packet::RtpHeader& header = arrival.header;
  const StreamTime time = arrival.time.extend_near(context.now);
  // The clock rate of a provisional anchor may never have been used.
  if (mapping_ && mapping_->is_provisional() && !local_.has_sent_packet) hot_.clock_rate = clock_rate;
  RtpCounters start{hot_.highest_sequence + 1, get_next_timestamp(time)};
  // The delay of the last packet is not carried into the new anchor, where successive delays would add up.
  if (mapping_ && !keeps_lag && hot_.clock_rate == get_clock_rate() && !is_lagging(start.timestamp, time)) {
    const StreamTime due_time = time + std::min<StreamTime>(local_.peak_lead, 0ms);
    start.timestamp = get_later_serial(start.timestamp, mapping_->checkpoint.predict_timestamp(due_time));
  }
  if ((has_mapping() || local_.has_sent_packet) && header.ssrc != mapping_->anchor.source_ssrc) {
    local_.has_replaced_source = true;
    local_.previous_timestamp_offset = hot_.timestamp_offset;
  } else if (has_mapping() && !local_.has_replaced_source && !local_.has_replaced_inherited_anchor &&
             mapping_->timing == Timing::source) {
    local_.has_replaced_inherited_anchor = true;
    local_.previous_timestamp_offset = mapping_->anchor.timestamp_offset;
    local_.previous_first_timestamp = mapping_->anchor.first_timestamp;
  }
  std::uint32_t input_sequence = header.sequence_number;
  if (has_mapping() && header.ssrc == mapping_->anchor.source_ssrc) {
    input_sequence = get_later_serial(
        input_sequence, extend_sequence(header.sequence_number, hot_.highest_sequence - get_sequence_offset()));
  }
  Mapping mapping = copy_mapping();
  mapping.anchor = {.pin_token = parameters_.pin_token,
                    .time = time,
                    .source_ssrc = header.ssrc,
                    .previous_ssrc = is_current_source(header.ssrc) ? mapping.anchor.previous_ssrc
                                     : is_anchored()                ? mapping.anchor.source_ssrc
                                                                    : header.ssrc,
                    .first_sequence = start.sequence,
                    .first_timestamp = start.timestamp,
                    .timestamp_offset = start.timestamp - header.timestamp,
                    .sequence_offset = start.sequence - input_sequence,
                    .payload_type = header.payload_type};
  // An anchor that differed from the unused one only in sequence_offset would be taken for a reservation.
  if (local_.is_anchor_unused && mapping_ && mapping_->anchor.time == time) mapping.anchor.time = time + 1ms;
  mapping.checkpoint = make_checkpoint(start, time);
  mapping.checkpoint.clock_rate = clock_rate;
  if (mapping_ && clock_rate != get_clock_rate()) mapping.window = Window::provisional;
  if (local_.correction_score == 0) mapping.timing = Timing::source;
  start_above_position(mapping);
  propose_mapping(mapping, context, start);
  local_.is_anchor_unused = true;
  local_.lacks_offsets = false;
  return Verdict::hold;
}

void Stream::emit_audio(InputPacket& packet, RtpCounters counters) {
  packet.header.marker |= local_.is_anchor_unused;
  hot_.payload_type = packet.header.payload_type;
  hot_.timestamp_offset = counters.timestamp - packet.header.timestamp;
  // The source's own ptime may be shorter than the signaled one. Its first packet does not show that.
  const StreamTime interval =
      local_.is_source_new ? get_ptime() : std::clamp(packet.arrival_time - get_audio_time(), 1ms, get_ptime());
  local_.is_anchor_unused = local_.is_source_new = local_.lacks_offsets = local_.lacks_final_report = false;
  expect_timestamp_step(std::clamp(counters.timestamp - hot_.highest_timestamp, to_ticks(interval, get_clock_rate()),
                                   to_ticks(get_ptime(), get_clock_rate())));
  set_audio_position(counters.timestamp, packet.arrival_time);
  emit_packet(packet, counters);
}

}  // namespace pomona::continuity
