#include "continuity/stream.hpp"

#include <utility>

namespace pomona::continuity {
namespace {

// After a source change, packets of the previous source are taken for reordered ones for this long.
constexpr StreamTime kSourceOverlap = 200ms;
// The second packet of a restarted source may follow the first by this many sequence numbers.
constexpr std::uint16_t kMaxConfirmationStep = 8;
// A lag persists if it has not shrunk by more than the tolerance within the duration.
constexpr StreamTime kLagTolerance = 10ms;
constexpr StreamTime kMinLagDuration = 35ms;
// No RTP payload type has this value.
constexpr std::uint8_t kNoPayloadType = 0xff;

// A reservation for inserted events changes the sequence offset, but not the anchor.
bool is_same_anchor(Anchor left, const Anchor& right) {
  left.sequence_offset = right.sequence_offset;
  return left == right;
}

}  // namespace

void Stream::set_parameters(const StreamParameters& parameters) {
  if (parameters.pin_token != parameters_.pin_token) {
    local_.is_digit_of_earlier_pin = true;
    local_.split_digit = {};
    local_.proposal.reset();
    local_.is_blocked = false;
    hot_.has_unsent_proposal = false;
  }
  check_invariant(parameters.clock_rate != 0 && parameters.ptime_ms != 0, "clock_rate and ptime_ms are positive");
  parameters_ = parameters;
  hot_.event_payload_type = parameters.dtmf_payload_type != 0 ? parameters.dtmf_payload_type : kNoPayloadType;
  disable_fast_path();
}

void Stream::install_mapping(const Mapping& mapping) {
  if (mapping == local_.proposal) {
    local_.proposal.reset();
    local_.is_blocked = false;
    hot_.has_unsent_proposal = false;
  } else if (!local_.proposal && (!mapping_ || local_.is_position_inherited)) {
    // This relay has sent nothing, so the position must be derived from `mapping`.
    local_.epoch = Epoch{};
  }
  if (!mapping_ || !is_same_anchor(mapping_->anchor, mapping.anchor)) {
    hot_.sequence_offset = mapping.anchor.sequence_offset;
  }
  mapping_ = mapping;
  disable_fast_path();
}

std::optional<Mapping> Stream::take_proposal(const Context& context) {
  enter_epoch(context);
  return std::exchange(hot_.has_unsent_proposal, false) ? local_.proposal : std::nullopt;
}

bool Stream::is_late_or_duplicate(const packet::RtpHeader& header, Epoch epoch) const {
  const auto is_behind = [&](std::uint16_t sequence_offset) {
    return static_cast<std::uint16_t>(hot_.highest_sequence - header.sequence_number - sequence_offset) < kMaxMisorder;
  };
  // A steady stream needs only its hot state.
  if (has_fast_path() && hot_.epoch == static_cast<std::uint16_t>(epoch)) {
    return header.ssrc == hot_.source_ssrc && is_behind(hot_.sequence_offset);
  }
  if (local_.epoch != epoch || local_.is_position_inherited) return false;
  if (is_current_source(header.ssrc)) return is_behind(hot_.sequence_offset);
  // start_source may have sent the first packet of the pending anchor.
  return local_.proposal && local_.proposal->anchor.source_ssrc == header.ssrc &&
         local_.proposal->anchor.first_sequence == hot_.highest_sequence &&
         is_behind(local_.proposal->anchor.sequence_offset);
}

std::optional<SourceView> Stream::find_source(const Context& context) {
  enter_epoch(context);
  if (!is_anchored()) return std::nullopt;
  const Anchor& anchor = mapping_->anchor;
  const bool has_counts = !local_.is_position_inherited;
  return SourceView{.ssrc = anchor.source_ssrc,
                    .sequence_offset = hot_.sequence_offset,
                    .timestamp_offset = anchor.timestamp_offset,
                    .first_sequence = anchor.first_sequence,
                    .highest_sequence = hot_.highest_sequence,
                    .is_first_source = anchor.first_sequence == mapping_->initial_sequence,
                    .packet_count = has_counts ? hot_.highest_sequence + 1 - mapping_->initial_sequence : 0,
                    .octet_count = has_counts ? hot_.octet_count : 0};
}

Verdict Stream::translate_irregular_packet(packet::RtpHeader& header, Bytes payload, const Context& context) {
  enter_epoch(context);
  if (local_.is_blocked) return Verdict::hold;
  if (is_previous_source(header.ssrc) && context.now - mapping_->anchor.time < kSourceOverlap) {
    return Verdict::late_or_duplicate;
  }
  if (!mapping_) {
    // The output starts with the first source's own values.
    hot_.highest_sequence = header.sequence_number - 1U;
    set_audio_position(header.timestamp - to_ticks(StreamTime{parameters_.ptime_ms}, parameters_.clock_rate),
                       context.now);
  } else if (local_.is_position_inherited) {
    // Earlier actives' octet count is not replicated, so estimate it.
    hot_.octet_count =
        (mapping_->checkpoint.predict_sequence(context.now) - mapping_->initial_sequence) * payload.size();
  }
  const Verdict verdict = header.payload_type == hot_.event_payload_type
                              ? translate_event(header, payload, context)
                              : translate_audio(header, payload.size(), context.now);
  local_.is_blocked |= verdict == Verdict::hold;
  disable_fast_path();
  if (is_anchored() && !local_.proposal && !local_.is_position_inherited && !local_.needs_marker &&
      !mapping_->is_provisional() && get_highest_timestamp(context.now) == hot_.highest_timestamp) {
    enable_fast_path(context.now);
  }
  return verdict;
}

Verdict Stream::translate_audio(packet::RtpHeader& header, std::size_t payload_size, StreamTime now) {
  const auto restart_if_confirmed = [&] {
    return confirm_source(header) ? propose_anchor(header, now) : Verdict::unconfirmed_source;
  };
  if (is_previous_source(header.ssrc)) return restart_if_confirmed();
  if (!is_current_source(header.ssrc)) return start_source(header, payload_size, now);

  const std::uint32_t sequence = map_sequence(header);
  const std::uint32_t timestamp = header.timestamp + mapping_->anchor.timestamp_offset;
  const std::int32_t step = subtract_serial(sequence, hot_.highest_sequence);
  const StreamTime lead = mapping_->checkpoint.get_timestamp_lead(timestamp, now);
  // However long a backlog is, its dropped packets are no jump of the sequence numbers.
  if (!local_.is_position_inherited && !(is_dropping_stale_audio() && is_stale(timestamp, now))) {
    if (step <= 0 && step > -kMaxMisorder && std::chrono::abs(lead) <= kMaxReorderDelay) {
      return Verdict::late_or_duplicate;
    }
    if (is_overtaken_by_backlog(step, timestamp, now)) return Verdict::late_or_duplicate;
    if (step <= 0 || step > kMaxSequenceStep) return restart_if_confirmed();
    if (subtract_serial(timestamp, hot_.highest_timestamp) <= 0) {
      // The next sequence number shows that this is no stray packet.
      return step == 1 ? propose_anchor(header, now) : restart_if_confirmed();
    }
  }
  if (is_stale(timestamp, now)) {
    // Some sources stop their clock during silence. Their talkspurts must not lose their first packets.
    const bool starts_talkspurt = header.marker && step == 1;
    return starts_talkspurt || confirm_lag(lead, now) ? propose_anchor(header, now) : Verdict::stale_audio;
  }
  if (!mapping_->permits_timestamp(timestamp, now)) {
    return step == 1 || lead <= kMaxTimestampLead ? propose_anchor(header, now) : restart_if_confirmed();
  }
  if (!resume_position(sequence, timestamp, now)) return restart_if_confirmed();
  if (subtract_serial(timestamp, get_highest_timestamp(now)) < 0) return propose_anchor(header, now);
  if (lead >= kTimestampThreshold) advance_checkpoint(sequence, timestamp, now);
  if (!admit_to_band(sequence, timestamp, now)) return Verdict::hold;

  emit_audio(header, sequence, timestamp, payload_size, now);
  if (mapping_->is_provisional() && !local_.proposal) {
    Mapping mapping = *mapping_;
    mapping.band = Band::full;
    propose_mapping(mapping, now);
  }
  return Verdict::forward;
}

bool Stream::is_anchored() const {
  return mapping_ && parameters_.pin_token != PinToken::none && mapping_->anchor.pin_token == parameters_.pin_token &&
         mapping_->checkpoint.clock_rate == parameters_.clock_rate;
}

bool Stream::is_current_source(Ssrc ssrc) const { return is_anchored() && ssrc == mapping_->anchor.source_ssrc; }

bool Stream::is_previous_source(Ssrc ssrc) const {
  return is_anchored() && ssrc != mapping_->anchor.source_ssrc && ssrc == mapping_->anchor.previous_ssrc;
}

// Returns whether `header` follows the previous packet that did not fit, with nothing sent in between.
bool Stream::confirm_source(const packet::RtpHeader& header) {
  const Candidate current{header.sequence_number, static_cast<std::uint16_t>(hot_.highest_sequence)};
  if (local_.candidate && local_.candidate->output_sequence == current.output_sequence) {
    const std::uint16_t step = current.input_sequence - local_.candidate->input_sequence;
    if (step >= 1 && step <= kMaxConfirmationStep) return true;
  }
  local_.candidate = current;
  return false;
}

// A backlog arrives in a burst, so a short delay puts one of its packets far behind. Restarted counters can look the
// same, so this holds only just after stale audio has been dropped.
bool Stream::is_overtaken_by_backlog(std::int32_t sequence_step, std::uint32_t timestamp, StreamTime now) const {
  constexpr StreamTime kMaxBacklogDuration = 10s;
  return sequence_step < 0 && sequence_step > -kMaxSequenceStep &&
         hot_.highest_timestamp - timestamp <= to_ticks(kMaxBacklogDuration, parameters_.clock_rate) &&
         local_.stale_audio && get_age(local_.stale_audio->time, now) <= kMaxReorderDelay;
}

bool Stream::is_stale(std::uint32_t timestamp, StreamTime now) const {
  const auto lags_mapping = [&](const std::optional<Mapping>& mapping) {
    return mapping && mapping->checkpoint.get_timestamp_lead(timestamp, now) < -kMaxTimestampLag;
  };
  return lags_mapping(mapping_) || lags_mapping(local_.proposal);
}

bool Stream::is_dropping_stale_audio() const {
  return local_.stale_audio && (local_.is_position_inherited ||
                                local_.stale_audio->audio_time == static_cast<std::uint16_t>(hot_.audio_time));
}

// Returns whether the lag of the stale audio persists. That of a backlog shrinks with each packet; that of a source
// whose clock stood still, or whose path has become longer, does not.
bool Stream::confirm_lag(StreamTime lead, StreamTime now) {
  const StaleAudio current{static_cast<std::uint16_t>(lead.count()), static_cast<std::uint16_t>(now.count()),
                           static_cast<std::uint16_t>(hot_.audio_time)};
  const auto& previous = local_.stale_audio;
  if (is_dropping_stale_audio() &&
      StreamTime{static_cast<std::int16_t>(current.lead - previous->lead)} <= kLagTolerance) {
    return get_age(previous->time, now) >= kMinLagDuration;
  }
  local_.stale_audio = current;
  return false;
}

std::uint32_t Stream::map_sequence(const packet::RtpHeader& header) const {
  return extend_sequence(header.sequence_number + hot_.sequence_offset, hot_.highest_sequence);
}

// Returns the timestamp for a packet that starts a source at `now`. Elapsed time counts at the previous clock rate
// (RFC 7160 section 4.2).
std::uint32_t Stream::get_next_timestamp(StreamTime now) const {
  const std::uint32_t clock_rate = mapping_ ? mapping_->checkpoint.clock_rate : parameters_.clock_rate;
  // A step of 2^31 or more would read as a step back.
  const StreamTime elapsed_time = std::min(get_elapsed_time(hot_.audio_time, now), to_stream_time(1 << 30, clock_rate));
  // The top of a band is no packet, so no ptime has to follow it.
  const bool is_top_of_band = local_.is_position_inherited || elapsed_time < 0ms;
  const StreamTime min_step = is_top_of_band ? 1ms : StreamTime{parameters_.ptime_ms};
  return get_later_serial(hot_.highest_timestamp + to_ticks(elapsed_time, clock_rate),
                          get_highest_timestamp(now) + to_ticks(min_step, clock_rate));
}

// The first packet under a new pin need not wait for its anchor. The pin is committed, so no relay resumes the previous
// source, and one that lacks the anchor starts above the band. See journal/repin.md.
Verdict Stream::start_source(packet::RtpHeader& header, std::size_t payload_size, StreamTime now) {
  const bool may_precede_anchor = has_anchor_of_earlier_pin() && mapping_->anchor.pin_token != PinToken::none &&
                                  mapping_->checkpoint.clock_rate == parameters_.clock_rate &&
                                  !mapping_->is_provisional() && !local_.is_position_inherited && !local_.proposal;
  propose_anchor(header, now);
  const Checkpoint& start = local_.proposal->checkpoint;
  if (!may_precede_anchor || !mapping_->permits_packet(start.sequence, start.timestamp, now)) return Verdict::hold;
  local_.is_blocked = true;
  emit_audio(header, start.sequence, start.timestamp, payload_size, now);
  return Verdict::forward;
}

void Stream::emit_audio(packet::RtpHeader& header, std::uint32_t sequence, std::uint32_t timestamp,
                        std::size_t payload_size, StreamTime now) {
  header.marker |= local_.needs_marker;
  local_.needs_marker = false;
  set_audio_position(timestamp, now);
  emit_packet(header, sequence, timestamp, payload_size);
}

Verdict Stream::propose_anchor(const packet::RtpHeader& header, StreamTime now) {
  if (local_.proposal) return Verdict::hold;
  const std::uint32_t sequence = hot_.highest_sequence + 1;
  std::uint32_t timestamp = get_next_timestamp(now);
  // The delay of the last packet is not carried into the new anchor, where successive delays would add up.
  if (mapping_ && !is_stale(timestamp, now) && mapping_->checkpoint.get_timestamp_lead(timestamp, now) < 0ms) {
    timestamp = mapping_->checkpoint.predict_timestamp(now);
  }
  Mapping mapping = copy_mapping();
  mapping.anchor = {.pin_token = parameters_.pin_token,
                    .time = now,
                    .source_ssrc = header.ssrc,
                    .previous_ssrc = is_anchored() ? mapping_->anchor.source_ssrc : header.ssrc,
                    .first_sequence = sequence,
                    .timestamp_offset = timestamp - header.timestamp,
                    .sequence_offset = static_cast<std::uint16_t>(sequence - header.sequence_number)};
  mapping.checkpoint = make_checkpoint(sequence, timestamp, now);
  mapping.checkpoint.clock_rate = parameters_.clock_rate;
  if (local_.is_position_inherited) mapping.band = Band::provisional;
  local_.is_position_inherited = false;
  propose_mapping(mapping, now);
  local_.needs_marker = true;
  return Verdict::hold;
}

Mapping Stream::copy_mapping() const {
  return mapping_.value_or(Mapping{.initial_sequence = hot_.highest_sequence + 1});
}

void Stream::propose_mapping(const Mapping& mapping, StreamTime now) {
  local_.proposal = mapping;
  local_.proposal_time = static_cast<std::uint16_t>(now.count());
  hot_.has_unsent_proposal = true;
  disable_fast_path();
}

}  // namespace pomona::continuity
