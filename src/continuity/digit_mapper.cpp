#include "continuity/digit_mapper.hpp"

#include <functional>

namespace pomona::continuity {
namespace {

// Two digits are at least this far apart.
constexpr StreamTime kMinDigitPause = 40ms;
// The packets of two sources are reordered by at most this much, unless one has stalled.
constexpr StreamTime kMaxSourceOverlap = 100ms;
// A source sends at most this many audio packets between two packets of one digit.
constexpr std::int32_t kMaxInterleavedPacketCount = 10;
// A full duration field, scaled from 48 to 8 kHz.
constexpr std::uint16_t kMinSegmentDuration = UINT16_MAX / 6;

// A stall delays the rest of a digit by any time, but it delays the audio too.
bool may_follow_stall(const DigitPacket& packet, std::uint32_t output_sequence) {
  return !packet.header.marker &&
         subtract_serial(packet.output_sequence, output_sequence) <= kMaxInterleavedPacketCount;
}

}  // namespace

bool DigitMapper::Digit::is_ahead_of(const DigitPacket& packet, std::int32_t max_distance) const {
  return static_cast<std::uint16_t>(input_sequence - packet.header.sequence_number) < max_distance;
}

// Some senders, and a transcoding rtpengine, let the duration field wrap instead of starting a segment.
bool DigitMapper::Digit::wraps_duration(const DigitPacket& packet) const {
  return !packet.header.marker && duration - packet.event.duration > kMinSegmentDuration * 3 / 4;
}

// A source that lasted only a few packets may be unknown, so at first the start can come from any.
bool DigitMapper::Digit::lacks_start(const DigitPacket& packet) const {
  return packet.event.code == first_key.code && !packet.event.is_end && packet.event.duration < missing_duration &&
         (!has_start_ssrc || packet.header.ssrc == start_ssrc || packet.arrival_time - first_time < kMaxSourceOverlap);
}

// A source that stops within a digit may end its own part.
bool DigitMapper::Digit::ends_missing_start(const DigitPacket& packet) const {
  return packet.event.is_end && !packet.header.marker && !has_late_start && packet.event.duration <= missing_duration &&
         has_start_ssrc && packet.header.ssrc == start_ssrc && start_ssrc != first_key.source_ssrc &&
         packet.arrival_time - first_time < kMaxReorderDelay;
}

void DigitMapper::Digit::set_start_ssrc(Ssrc ssrc) {
  if (!has_start_ssrc) start_ssrc = ssrc;
  has_start_ssrc = true;
}

// A later digit can have the same key, if its sender's clock has stopped or it replays a recording.
std::optional<DigitMatch> DigitMapper::Digit::match_own_packet(const DigitPacket& packet) const {
  const packet::TelephoneEvent event = packet.event;
  if (packet.get_key() != latest_key) {
    return packet.get_key() == first_key ? std::optional(DigitMatch::late) : std::nullopt;
  }
  if (is_ahead_of(packet)) {
    const bool is_replay = has_start && has_end && packet.claims_start()
                               ? packet.arrival_time - first_time >= kMinReplayInterval
                               : !event.is_end && packet.arrival_time - latest_time > kMaxReorderDelay;
    return is_replay ? std::nullopt : std::optional(DigitMatch::late);
  }
  const bool is_restart = event.is_end
                              ? has_end && packet.header.marker && packet.arrival_time - latest_time > kMinDigitPause
                              : has_end || (event.duration < duration && !wraps_duration(packet));
  return is_restart ? std::nullopt : std::optional(DigitMatch::latest_digit);
}

std::optional<DigitMatch> DigitMapper::Digit::match_missing_part(const DigitPacket& packet) const {
  const packet::TelephoneEvent event = packet.event;
  if (event.code != first_key.code) return std::nullopt;
  // A new digit can start with the same packets. Its later ones make them redundant, and are classified by themselves.
  if (lacks_start(packet) || ends_missing_start(packet)) return DigitMatch::late;

  const bool is_next_part = has_end ? event.is_end && event.duration == duration && !packet.header.marker
                                    : event.is_end || event.duration > duration || wraps_duration(packet);
  const StreamTime pause = packet.estimate_start_time() - latest_time;
  // The source of the missing start has sent no later part.
  const bool may_be_delayed = may_follow_stall(packet, output_sequence) &&
                              (missing_duration == 0 || !has_start_ssrc || packet.header.ssrc != start_ssrc);
  if (is_next_part) {
    const bool overlaps = pause < (packet.claims_start() ? kMinDigitPause : kStartTimeTolerance);
    if (overlaps && event.volume == volume) return DigitMatch::latest_digit;
    // It may also belong to the next digit, whose start the outage has cut.
    if (overlaps || may_be_delayed) return DigitMatch::unknown_timestamp;
  } else if (has_end ? !packet.is_first() && pause < -kMinDigitPause : pause < kMinDigitPause || may_be_delayed) {
    return DigitMatch::late;
  }
  return std::nullopt;
}

void DigitMapper::end_source() {
  is_source_current_ = false;
  for (auto& digit : digits_) {
    if (digit) digit->missing_duration = 0;
  }
}

// No missing start arrives once a digit has been followed by yet another source.
void DigitMapper::record_audio_source(Ssrc ssrc, Ssrc replaced_ssrc) {
  for (auto& digit : digits_) {
    if (digit)
      digit->set_start_ssrc(digit->first_key.source_ssrc == ssrc ? replaced_ssrc : digit->first_key.source_ssrc);
  }
}

bool DigitMapper::is_from_latest_source(const DigitPacket& packet) const {
  return is_source_current_ && digits_[0]->latest_key.source_ssrc == packet.header.ssrc;
}

// A source that restarts or replays its counters steps back too, but not so soon after a digit.
bool DigitMapper::is_behind_recent_digit(const DigitPacket& packet) const {
  return is_source_current_ && std::ranges::any_of(digits_, [&](const std::optional<Digit>& digit) {
           if (!digit || digit->latest_key.source_ssrc != packet.header.ssrc) return false;
           const ShortTime digit_time = packet.claims_start() ? digit->first_time : digit->latest_time;
           const std::int32_t step = subtract_serial(packet.header.timestamp, digit->latest_key.input_timestamp);
           if (step < 0 && packet.estimate_start_time() - digit->first_time < kMinDigitPause) return true;
           return packet.arrival_time - digit_time < kMinReplayInterval &&
                  (step <= 0 ? digit->is_ahead_of(packet)
                             : !packet.claims_start() && digit->is_ahead_of(packet, kMaxInterleavedPacketCount));
         });
}

// A transcoding rtpengine gives the rest of a digit a later timestamp if it handles another packet in between.
bool DigitMapper::may_have_new_timestamp(const DigitPacket& packet) const {
  const Digit& latest = *digits_[0];
  if (packet.header.marker || expects_segment()) return false;
  const bool starts_within_digit = packet.header.timestamp - latest.latest_key.input_timestamp < latest.duration;
  const bool is_next = packet.header.sequence_number == static_cast<std::uint16_t>(latest.input_sequence + 1);
  return (starts_within_digit && packet.event.is_end) ||
         (is_next && !latest.has_end && packet.event.duration > latest.duration &&
          packet.event.volume == latest.volume);
}

DigitMatch DigitMapper::classify_packet(const DigitPacket& packet, StreamTime predecessor_end_time) const {
  const auto& latest = digits_[0];
  const auto match_digits = [&](auto match_digit) -> std::optional<DigitMatch> {
    if (const auto match = latest ? std::invoke(match_digit, *latest, packet) : std::nullopt) {
      return match == DigitMatch::latest_digit && !latest->is_sent ? DigitMatch::unknown_timestamp : match;
    }
    const bool is_of_previous_digit = digits_[1] && std::invoke(match_digit, *digits_[1], packet);
    return is_of_previous_digit ? std::optional(DigitMatch::late) : std::nullopt;
  };
  // The start of a digit that was dropped for the lack of it.
  if (latest && !latest->is_sent && packet.header.marker && packet.is_first() &&
      packet.get_key() == latest->first_key) {
    return DigitMatch::new_digit;
  }
  if (const auto match = match_digits(&Digit::match_own_packet)) return *match;

  if (is_behind_recent_digit(packet)) return DigitMatch::late;
  if (find_segment_timestamp(packet)) return DigitMatch::new_digit;
  if (is_from_latest_source(packet) && may_have_new_timestamp(packet)) {
    if (const auto match = match_digits(&Digit::match_missing_part)) return *match;
  }
  const bool may_be_missing_start =
      latest && latest->missing_duration != 0 && packet.arrival_time - latest->first_time < kStartTimeTolerance;
  if (packet.has_known_start && !may_be_missing_start) return DigitMatch::new_digit;
  const auto match = is_from_latest_source(packet) ? std::nullopt : match_digits(&Digit::match_missing_part);
  if (match) return *match;

  if (!inherited_sequence_ || packet.has_known_start || (packet.header.marker && packet.is_first()))
    return DigitMatch::new_digit;
  const StreamTime tolerance = packet.claims_start() || is_from_latest_source(packet) ? 0ms : kStartTimeTolerance;
  const bool overlaps_takeover = packet.estimate_start_time() - tolerance < predecessor_end_time ||
                                 (!latest && may_follow_stall(packet, *inherited_sequence_));
  return overlaps_takeover ? DigitMatch::unknown_timestamp : DigitMatch::new_digit;
}

void DigitMapper::record_packet(const DigitPacket& packet, DigitMatch match,
                                std::optional<std::uint32_t> output_timestamp) {
  auto& [latest, previous] = digits_;
  if (match == DigitMatch::late) {
    for (auto& digit : digits_) {
      if (!digit || !digit->lacks_start(packet)) continue;
      digit->set_start_ssrc(packet.header.ssrc);
      digit->has_late_start = true;
    }
    return;
  }
  const bool continues_dropped_digit = match == DigitMatch::unknown_timestamp && latest && !latest->is_sent &&
                                       latest->first_key.code == packet.event.code;
  if (match != DigitMatch::latest_digit && !continues_dropped_digit) {
    const bool owns_start = packet.claims_start() || packet.has_known_start || is_from_latest_source(packet);
    previous = latest;
    // The missing start can still arrive after a digit that follows at once from the same source.
    if (previous && (previous->first_key.source_ssrc != packet.header.ssrc ||
                     packet.arrival_time - previous->first_time > kMaxReorderDelay)) {
      previous->set_start_ssrc(previous->first_key.source_ssrc);
    }
    latest = Digit{.first_key = packet.get_key(),
                   .first_time = packet.arrival_time,
                   .output_timestamp = output_timestamp.value_or(0),
                   .missing_duration = owns_start ? std::uint16_t{0} : packet.event.duration,
                   .is_sent = output_timestamp.has_value(),
                   .has_start = packet.claims_start()};
    if (packet.start_ssrc) latest->set_start_ssrc(*packet.start_ssrc);
  }
  latest->latest_key = packet.get_key();
  latest->latest_time = packet.arrival_time;
  latest->output_sequence = packet.output_sequence + 1;
  latest->input_sequence = packet.header.sequence_number;
  latest->duration = packet.event.duration;
  latest->volume = packet.event.volume;
  latest->has_end = packet.event.is_end;
  is_source_current_ = true;
}

std::int32_t DigitMapper::get_sequence_step(const DigitPacket& packet, DigitMatch match) const {
  if (digits_[0] && digits_[0]->latest_key == packet.get_key()) {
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
      packet.event.code != latest->latest_key.code || latest->duration < kMinSegmentDuration ||
      packet.event.duration >= latest->duration) {
    return std::nullopt;
  }
  const std::int64_t step = subtract_serial(packet.header.timestamp, latest->latest_key.input_timestamp);
  return std::abs(step - latest->duration) <= 1 ? std::optional<std::uint32_t>(latest->output_timestamp + step)
                                                : std::nullopt;
}

bool DigitMapper::may_have_passed(const DigitPacket& packet) const {
  if (!digits_[0] || !digits_[0]->is_sent) return inherited_sequence_ || digits_[0];
  const DigitKey& key = digits_[0]->latest_key;
  return key.source_ssrc == packet.header.ssrc && subtract_serial(packet.header.timestamp, key.input_timestamp) <= 0;
}

bool DigitMapper::has_overtaken_audio(const packet::RtpHeader& audio, std::uint32_t max_delay) const {
  if (!is_source_current_ || !digits_[0]->is_sent) return false;
  const DigitKey& key = digits_[0]->latest_key;
  return precedes_packet(audio, {.sequence_number = digits_[0]->input_sequence, .ssrc = key.source_ssrc}) &&
         key.input_timestamp - audio.timestamp - 1 < max_delay;
}

std::optional<DigitAnchor> DigitMapper::get_latest_digit() const {
  for (const auto& digit : digits_) {
    if (digit && digit->is_sent) return DigitAnchor{digit->latest_key, digit->output_timestamp};
  }
  return std::nullopt;
}

}  // namespace pomona::continuity
