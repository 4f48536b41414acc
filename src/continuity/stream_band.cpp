// The part of Stream that keeps the output inside its checkpoint's band, and recovers the position from that band.
#include <utility>

#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

constexpr std::int32_t kMinSequenceThreshold = 192;
// Bound on the difference between two relays' group clocks.
constexpr StreamTime kClockErrorMargin = 50ms;
// An older timestamp suggests restarted counters. It allows for the longest event at 8 kHz.
constexpr StreamTime kMaxResumeDelay = 10s;
constexpr StreamTime kMinRateInterval = 2s;
constexpr std::int64_t kMaxPacketsPerKilosecond = 500'000;

}  // namespace

// Discards what this relay knew under an earlier epoch. It runs on a stream's first use, not at the takeover.
void Stream::enter_epoch(const Context& context) {
  if (local_.epoch != context.epoch) {
    local_ = {
        .epoch = context.epoch, .has_predecessor = mapping_.has_value(), .is_position_inherited = mapping_.has_value()};
    hot_.epoch = static_cast<std::uint16_t>(context.epoch);
    hot_.has_unsent_proposal = false;
    disable_fast_path();
  }
  if (!local_.is_position_inherited) return;
  const StreamTime latest_send_time = context.predecessor_end_time + kClockErrorMargin;
  const StreamTime band_time =
      mapping_->is_provisional() ? mapping_->checkpoint.time : latest_send_time + kTimestampBand;
  hot_.sequence_offset = mapping_->anchor.sequence_offset;
  hot_.highest_sequence = mapping_->checkpoint.predict_sequence(latest_send_time) + mapping_->get_sequence_band();
  local_.digit_sequence = hot_.highest_sequence;
  set_audio_position(mapping_->checkpoint.predict_timestamp(band_time), band_time);
  disable_fast_path();
}

// Replaces an inherited position with the one just before a packet of the anchored source. Returns false if the packet
// is too far from the band to be trusted with that.
bool Stream::resume_position(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) {
  if (!local_.is_position_inherited) return true;
  const std::int32_t step = subtract_serial(sequence, hot_.highest_sequence);
  const StreamTime lead = mapping_->checkpoint.get_timestamp_lead(timestamp, now);
  if (subtract_serial(sequence, mapping_->anchor.first_sequence) < 0 || step < -3 * kSequenceBand ||
      step > kMaxSequenceStep || lead < -kMaxResumeDelay || lead > kMaxTimestampLead) {
    return false;
  }
  local_.is_position_inherited = false;
  local_.digit_sequence = sequence;
  hot_.highest_sequence = sequence - 1;
  set_audio_position(timestamp - 1, now + lead);
  return true;
}

// Returns whether a packet may be sent, and proposes a checkpoint if one is due.
bool Stream::admit_to_band(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) {
  const bool is_permitted = mapping_->permits_packet(sequence, timestamp, now);
  if (!is_permitted || mapping_->checkpoint.get_sequence_lead(sequence, now) > get_sequence_threshold()) {
    advance_checkpoint(sequence, timestamp, now);
  }
  // A standby may already hold the pending checkpoint, so both bands apply.
  return is_permitted && (!local_.proposal || local_.proposal->permits_packet(sequence, timestamp, now));
}

void Stream::check_band(const Context& context) {
  enter_epoch(context);
  const StreamTime now = context.now;
  if (local_.proposal) {
    if (get_age(local_.proposal_time, now) >= kProposalRetryInterval) propose_mapping(*local_.proposal, now);
    return;
  }
  if (!mapping_) return;
  const Checkpoint& checkpoint = mapping_->checkpoint;

  if (local_.is_position_inherited) {
    // Silent since the takeover: stop the band where it then was, so that further takeovers do not widen it.
    const std::uint32_t center = hot_.highest_sequence - mapping_->get_sequence_band();
    if (checkpoint.get_sequence_lead(center, now) < -get_sequence_threshold()) {
      propose_checkpoint(make_stopped_checkpoint(center, now));
    }
    return;
  }

  // A stall delays the packets of every stream at once, so lag counts only if a later packet has it too.
  const StreamTime audio_time = now - get_elapsed_time(hot_.audio_time, now);
  const StreamTime lead = checkpoint.get_timestamp_lead(hot_.highest_timestamp, audio_time);
  const auto lagging_time = lead < -kTimestampBand ? std::optional<std::uint16_t>(hot_.audio_time) : std::nullopt;
  const auto previous_time = std::exchange(local_.lagging_audio_time, lagging_time);
  // The lowered band must still cover a digit that is ahead of the audio.
  const bool is_lagging = lagging_time && previous_time && lagging_time != previous_time &&
                          get_highest_timestamp(now) == hot_.highest_timestamp;
  if (is_lagging || checkpoint.get_sequence_lead(hot_.highest_sequence, now) < -get_sequence_threshold()) {
    const std::uint32_t timestamp = checkpoint.predict_timestamp(is_lagging ? now + lead : now);
    propose_checkpoint(make_checkpoint(hot_.highest_sequence, timestamp, now));
  }
}

void Stream::record_outage(StreamTime duration, const Context& context) {
  enter_epoch(context);
  if (!local_.is_position_inherited || !is_anchored() || local_.is_blocked) return;
  Mapping mapping = *mapping_;
  mapping.checkpoint = make_stopped_checkpoint(
      mapping.checkpoint.predict_sequence(context.now - duration + kClockErrorMargin), context.now);
  // The source has counted on, possibly through a whole cycle of sequence numbers, so it needs a new anchor.
  mapping.anchor.pin_token = PinToken::none;
  propose_mapping(mapping, context.now);
  local_.is_blocked = true;
}

Checkpoint Stream::make_stopped_checkpoint(std::uint32_t sequence, StreamTime now) const {
  return {now, sequence, mapping_->checkpoint.predict_timestamp(now), 0, mapping_->checkpoint.clock_rate};
}

// The rate is the nominal one at first, and then the mean since the previous checkpoint.
Checkpoint Stream::make_checkpoint(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) const {
  if (!mapping_) return {now, sequence, timestamp, 1'000'000U / parameters_.ptime_ms, parameters_.clock_rate};
  const Checkpoint& previous = mapping_->checkpoint;
  std::uint32_t rate = previous.packets_per_kilosecond;
  if (const StreamTime interval = now - previous.time; interval >= kMinRateInterval && !local_.is_position_inherited) {
    const std::int64_t packet_count = subtract_serial(sequence, previous.sequence);
    rate = std::clamp<std::int64_t>(packet_count * 1'000'000 / interval.count(), 0, kMaxPacketsPerKilosecond);
  }
  return {now, sequence, timestamp, rate, previous.clock_rate};
}

void Stream::advance_checkpoint(std::uint32_t sequence, std::uint32_t timestamp, StreamTime now) {
  if (local_.proposal) return;
  const std::uint32_t predicted_timestamp = mapping_->checkpoint.predict_timestamp(now);
  propose_checkpoint(make_checkpoint(sequence, get_later_serial(timestamp, predicted_timestamp), now));
}

void Stream::propose_checkpoint(const Checkpoint& checkpoint) {
  Mapping mapping = *mapping_;
  mapping.checkpoint = checkpoint;
  propose_mapping(mapping, checkpoint.time);
}

std::int32_t Stream::get_sequence_threshold() const { return kMinSequenceThreshold + parameters_.stagger * 3 / 4; }

// The prediction only grows, so a sequence limit computed at `now` stays safe.
void Stream::enable_fast_path(StreamTime now) {
  const auto& [anchor, band, initial_sequence, checkpoint, digit] = *mapping_;
  const std::int32_t window = get_sequence_threshold() - checkpoint.get_sequence_lead(hot_.highest_sequence, now);
  hot_.source_ssrc = anchor.source_ssrc;
  hot_.timestamp_offset = anchor.timestamp_offset;
  hot_.clock_rate = checkpoint.clock_rate;
  hot_.timestamp_limit_origin = checkpoint.predict_timestamp(kTimestampThreshold);
  hot_.sequence_limit = hot_.highest_sequence + std::clamp(window, 0, kMaxSequenceStep);
}

}  // namespace pomona::continuity
