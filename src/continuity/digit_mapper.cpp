#include "continuity/digit_mapper.hpp"

#include <utility>

namespace pomona::continuity {

// A later digit can have the same key, if its sender's clock has stopped or it replays a recording.
std::optional<DigitMatch> DigitMapper::Digit::match_key(const DigitPacket& packet, bool follows_repin) {
  const auto& [header, event] = std::tie(packet.header, packet.event);
  const bool has_alias = event.code == key.code && packet.get_key().compute_hash() == first_key_hash;
  if (packet.get_key() != key) return has_alias ? std::optional(DigitMatch::late) : std::nullopt;
  if (!is_sent && header.marker && packet.is_first()) return std::nullopt;
  const StreamTime interval = packet.arrival_time - latest_time;
  // The sequence numbers of two pins are unrelated, since an engine may have split or joined the sender's packets.
  const bool advances_digit = has_end ? event.is_end && interval < kStartTimeTolerance
                                      : event.is_end || event.duration > duration || wraps_duration(packet);
  if (follows_repin && !header.marker && advances_digit) return DigitMatch::latest_digit;
  if (!is_ahead_of(packet)) {
    const bool is_restart = event.is_end ? has_end && header.marker && interval > kMinDigitPause
                                         : has_end || (event.duration < duration && !wraps_duration(packet));
    return is_restart ? std::nullopt : std::optional(DigitMatch::latest_digit);
  }
  const bool repeats_start =
      has_start && packet.claims_start() && packet.arrival_time - first_time >= kMinReplayInterval;
  // Without an end, the digit may only have stalled. A replay goes on to repeat its latest packet too.
  const bool is_replay = (repeats_start && has_end) ||
                         (has_repeated_start && header.sequence_number == input_sequence) ||
                         (interval > kMaxReorderDelay && !event.is_end && (has_end || repeats_start));
  has_repeated_start |= repeats_start && header.sequence_number != input_sequence;
  return is_replay ? std::nullopt : std::optional(DigitMatch::late);
}

// For another key of its source. One that replays its counters steps back too, but not so soon after a digit.
bool DigitMapper::Digit::follows_packet(const DigitPacket& packet) const {
  const std::int32_t step = subtract_serial(packet.header.timestamp, key.input_timestamp);
  const StreamTime interval = packet.arrival_time - (packet.claims_start() ? first_time : latest_time);
  return packet.header.ssrc == key.source_ssrc && packet.get_key() != key &&
         ((step < 0 && packet.estimate_start_time() - first_time < kMinDigitPause) ||
          (step <= 0 && is_ahead_of(packet) && interval < kMinReplayInterval));
}

// For another key. A part that this digit has passed is identical to the start of a new digit, but the source of such
// a part has been replaced, so only a new digit goes on.
std::optional<DigitMatch> DigitMapper::Digit::match_part(const DigitPacket& packet, bool follows_repin) {
  const auto& [header, event] = std::tie(packet.header, packet.event);
  const bool is_candidate = candidate != Candidate::none && packet.get_key().compute_hash() == candidate_key_hash;
  if (event.code != key.code || (is_candidate && candidate == Candidate::new_digit)) return std::nullopt;
  // Waiting would let the audio overtake this start, and this relay has sent nothing that it could repeat.
  if (!is_sent && has_end && header.marker && packet.is_first()) return std::nullopt;
  // A source that lasted only a few packets may be unknown. One that stops within a digit may end its own part.
  const StreamTime age = packet.arrival_time - first_time;
  const bool is_start_source = has_start_ssrc && header.ssrc == start_ssrc;
  const bool is_missing = event.is_end ? event.duration <= missing_duration && is_start_source && !header.marker &&
                                             !is_candidate && age < kMaxReorderDelay
                                       : event.duration < missing_duration &&
                                             (age < kStartTimeTolerance || is_candidate ||
                                              (!packet.has_known_start && (is_start_source || !has_start_ssrc)));
  if (is_missing && header.ssrc != key.source_ssrc) {
    const bool may_wait = has_end || candidate != Candidate::none;
    if (!event.is_end) set_candidate(packet);
    return may_wait ? DigitMatch::undecided : DigitMatch::late;
  }
  if (packet.has_known_start && (follows_repin || header.ssrc != key.source_ssrc)) return std::nullopt;

  const StreamTime pause = packet.estimate_start_time() - latest_time;
  const bool may_be_delayed = packet.may_follow_stall(output_sequence);
  // A new engine may repeat the latest duration. Sending that packet starts the commit for the rest.
  // A key that has its own start and end does not continue a digit that has ended.
  if (has_end ? event.is_end && event.duration == duration && !header.marker && !is_candidate
              : event.is_end || event.duration > duration || wraps_duration(packet) ||
                    (follows_repin && event.duration == duration && pause < kMinDigitPause)) {
    if (pause < (packet.claims_start() || is_candidate ? kMinDigitPause : kStartTimeTolerance))
      return DigitMatch::latest_digit;
    // It may also belong to the next digit, whose start an outage has cut.
    return may_be_delayed && !is_candidate ? std::optional(DigitMatch::unknown_timestamp) : std::nullopt;
  }
  if (has_end) return !packet.is_first() && pause < -kMinDigitPause ? std::optional(DigitMatch::late) : std::nullopt;
  // A new engine may repeat more of what the previous one has sent.
  if (pause < kMinDigitPause || (may_be_delayed && follows_repin)) return DigitMatch::late;
  if (!may_be_delayed) return std::nullopt;
  set_candidate(packet);
  return DigitMatch::undecided;
}

std::optional<DigitMatch> DigitMapper::match_digits(const auto& match_digit) {
  auto& [latest, previous] = digits_;
  if (const std::optional<DigitMatch> match = latest ? match_digit(*latest) : std::nullopt) {
    return match == DigitMatch::latest_digit && !latest->is_sent ? DigitMatch::unknown_timestamp : match;
  }
  const std::optional<DigitMatch> match = previous ? match_digit(*previous) : std::nullopt;
  return match && match != DigitMatch::undecided ? DigitMatch::late : match;
}

DigitMatch DigitMapper::classify_packet(const DigitPacket& packet, StreamTime predecessor_end_time) {
  if (const auto match = match_digits([&](Digit& digit) { return digit.match_key(packet, !is_source_current_); }))
    return *match;
  for (const auto& digit : digits_) {
    if (digit && is_source_current_ && digit->follows_packet(packet)) return DigitMatch::late;
  }
  if (find_segment_timestamp(packet)) return DigitMatch::new_digit;
  const bool is_same_source = is_from_latest_source(packet);
  // It was undecided, and another digit has started meanwhile.
  if (is_source_current_ && !is_same_source && packet.arrival_time - digits_[0]->first_time < 0ms)
    return DigitMatch::late;
  if (!is_same_source || digits_[0]->may_move_to(packet)) {
    if (const auto match = match_digits([&](Digit& digit) { return digit.match_part(packet, !is_source_current_); }))
      return *match;
  }
  if (may_be_forgotten(packet)) return DigitMatch::late;
  if (has_inherited_position_ && !packet.has_known_start && !(packet.header.marker && packet.is_first())) {
    const bool has_exact_start = packet.claims_start() || is_same_source || packet.follows_own_audio;
    if (packet.estimate_start_time() - (has_exact_start ? 0ms : kStartTimeTolerance) < predecessor_end_time ||
        (!digits_[0] && !packet.follows_own_audio && packet.may_follow_stall(inherited_sequence_))) {
      return DigitMatch::unknown_timestamp;
    }
  }
  for (auto& digit : digits_) {
    if (!digit || digit->candidate == Candidate::none || digit->key.code != packet.event.code) continue;
    digit->candidate = Candidate::new_digit;
    digit->candidate_key_hash = packet.get_key().compute_hash();
  }
  return DigitMatch::new_digit;
}

// Whether the digit of `packet` began before both of `digits_`, as when an engine has played digits during it.
bool DigitMapper::may_be_forgotten(const DigitPacket& packet) const {
  return !packet.claims_start() && std::ranges::all_of(digits_, [&](const std::optional<Digit>& digit) {
    return digit && digit->key.source_ssrc != packet.header.ssrc &&
           packet.estimate_start_time() - digit->first_time < 0ms;
  });
}

void DigitMapper::record_packet(const DigitPacket& packet, DigitMatch match,
                                std::optional<std::uint32_t> output_timestamp) {
  auto& [latest, previous] = digits_;
  const bool continues_dropped_digit =
      match == DigitMatch::unknown_timestamp && latest && !latest->is_sent && latest->key.code == packet.event.code;
  if (match != DigitMatch::latest_digit && !continues_dropped_digit) {
    const bool owns_start = packet.claims_start() || packet.has_known_start || is_from_latest_source(packet);
    previous = std::exchange(latest, Digit{.first_key_hash = packet.get_key().compute_hash(),
                                           .first_time = packet.arrival_time,
                                           .output_timestamp = output_timestamp.value_or(0),
                                           .start_ssrc = packet.start_ssrc.value_or(Ssrc{}),
                                           .missing_duration = owns_start ? std::uint16_t{0} : packet.event.duration,
                                           .is_sent = output_timestamp.has_value(),
                                           .has_start = packet.claims_start(),
                                           .has_start_ssrc = packet.start_ssrc.has_value()});
  }
  latest->key = packet.get_key();
  latest->latest_time = packet.arrival_time;
  latest->output_sequence = packet.output_sequence + 1;
  latest->input_sequence = packet.header.sequence_number;
  latest->duration = packet.event.duration;
  latest->has_end = packet.event.is_end;
  latest->has_repeated_start = false;
  is_source_current_ = true;
}

// A transcoding rtpengine gives the rest of a digit a later timestamp if it handles another packet in between.
bool DigitMapper::Digit::may_move_to(const DigitPacket& packet) const {
  if (packet.header.marker || (!has_end && duration == UINT16_MAX)) return false;
  const bool is_next = packet.header.sequence_number == static_cast<std::uint16_t>(input_sequence + 1);
  return (packet.event.is_end && packet.header.timestamp - key.input_timestamp < duration) ||
         (is_next && !has_end && packet.event.duration > duration);
}

// No missing start arrives once a digit has been followed by yet another source.
void DigitMapper::record_audio_source(Ssrc ssrc, Ssrc replaced_ssrc) {
  for (auto& digit : digits_) {
    if (!digit || digit->has_start_ssrc) continue;
    digit->start_ssrc = digit->key.source_ssrc == ssrc ? replaced_ssrc : digit->key.source_ssrc;
    digit->has_start_ssrc = true;
  }
}

void DigitMapper::end_source() {
  is_source_current_ = false;
  for (auto& digit : digits_) {
    if (digit) digit->missing_duration = 0;
  }
}

std::int32_t DigitMapper::get_sequence_step(const DigitPacket& packet, DigitMatch match) const {
  if (digits_[0] && digits_[0]->key == packet.get_key()) {
    return static_cast<std::int16_t>(packet.header.sequence_number - digits_[0]->input_sequence);
  }
  // A new active does not know which packets of a digit its predecessor has sent.
  const bool has_known_predecessor = packet.has_known_start && !is_history_inherited();
  return match == DigitMatch::latest_digit || packet.claims_start() || has_known_predecessor ? 1 : 2;
}

// A transcoder scales the duration at which a segment ends, and rounds it.
std::optional<std::uint32_t> DigitMapper::find_segment_timestamp(const DigitPacket& packet) const {
  const std::optional<Digit>& latest = digits_[0];
  if (!latest || !latest->is_sent || latest->has_end || packet.header.marker || !is_from_latest_source(packet) ||
      packet.event.code != latest->key.code || latest->duration < kMinSegmentDuration ||
      packet.event.duration >= latest->duration) {
    return std::nullopt;
  }
  const std::int64_t step = subtract_serial(packet.header.timestamp, latest->key.input_timestamp);
  return std::abs(step - latest->duration) <= 1 ? std::optional<std::uint32_t>(latest->output_timestamp + step)
                                                : std::nullopt;
}

bool DigitMapper::may_have_passed(const DigitPacket& packet) const {
  if (!digits_[0] || !digits_[0]->is_sent) return has_inherited_position_ || digits_[0];
  const DigitKey& key = digits_[0]->key;
  return key.source_ssrc == packet.header.ssrc && subtract_serial(packet.header.timestamp, key.input_timestamp) <= 0;
}

bool DigitMapper::has_overtaken_audio(const packet::RtpHeader& audio, std::uint32_t max_delay) const {
  if (!is_source_current_ || !digits_[0]->is_sent) return false;
  const DigitKey& key = digits_[0]->key;
  return precedes_packet(audio, {.sequence_number = digits_[0]->input_sequence, .ssrc = key.source_ssrc}) &&
         key.input_timestamp - audio.timestamp - 1 < max_delay;
}

std::optional<DigitAnchor> DigitMapper::get_latest_digit() const {
  for (const auto& digit : digits_) {
    if (digit && digit->is_sent) return DigitAnchor{digit->key, digit->output_timestamp};
  }
  return std::nullopt;
}

}  // namespace pomona::continuity
