// The part of Stream that keeps the output inside its checkpoint's window.
#include <utility>

#include "continuity/stream.hpp"

namespace pomona::continuity {
namespace {

constexpr std::int32_t kMinSequenceThreshold = 192;
constexpr StreamTime kMinRateInterval = 1s;
constexpr std::int64_t kMaxPacketsPerKilosecond = 500'000;
// The peak lead follows a slow clock by 1,000 ppm. A faster decay would make all streams early at the end of a stall.
constexpr StreamTime kPeakLeadDecay = 1ms;
// Keeps the 250 ms of the fast path within kMaxTimestampLag.
constexpr StreamTime kMinPeakLead = -50ms;
// SteadyState::short_step, relative to the expected step.
using ShortStepRatio = std::ratio<7, 8>;

}  // namespace

// Returns nullopt if a packet may be sent. Proposes a checkpoint if one is due.
std::optional<Verdict> Stream::wait_for_window(const InputPacket& packet, RtpCounters counters,
                                               const Context& context) {
  const StreamTime now = context.now;
  const bool is_permitted = mapping_->permits_packet(counters, now);
  if (!is_permitted || mapping_->checkpoint.get_sequence_lead(counters.sequence, now) > get_sequence_threshold()) {
    advance_checkpoint(counters, context);
  }
  // A standby may already hold the pending checkpoint, so both windows apply.
  if (!is_permitted || (local_.proposal && !local_.proposal->permits_packet(counters, now))) return Verdict::hold;
  if (is_within_positions(counters, now)) return std::nullopt;

  // The limits of a position grow with time, and end with a commit or with its lifetime.
  if (!is_within_positions(counters, packet.arrival_time + kWaitTimeout)) {
    if (!local_.proposal) propose_mapping(*mapping_, context, add_headroom(counters, now));
    local_.has_packet_waiting_for_commit = true;
  }
  const StreamTime retry_time = now + kWaitTimeout / 2;
  local_.sequencer.start_wait(packet.header, retry_time);
  return wait_until(retry_time);
}

// An early packet is usually part of a burst, whose other packets should need no further commit.
RtpCounters Stream::add_headroom(RtpCounters counters, StreamTime now) const {
  if (mapping_->checkpoint.get_timestamp_lead(counters.timestamp, now) > kTimestampThreshold ||
      apply_position_limits(counters, now).timestamp != counters.timestamp) {
    counters.timestamp += to_ticks(kTimestampThreshold, get_clock_rate());
  }
  return counters;
}

void Stream::check_window(const Context& context) {
  enter_epoch(context);
  const StreamTime now = context.now;
  if (local_.proposal) {
    if (now - local_.proposal_time < kProposalRetryInterval) return;
    local_.proposal_time = now;
    return repeat_proposal();
  }
  if (!mapping_) return;
  const Checkpoint& checkpoint = mapping_->checkpoint;
  // Silence takes seconds to detect, and a series of takeovers can keep every active from detecting it.
  const bool has_entered_hold = parameters_.is_on_hold && checkpoint.packets_per_kilosecond != 0;

  if (local_.is_position_inherited) {
    // Silent since the takeover: stop the window where it then was, so that further takeovers do not widen it.
    const std::uint32_t center =
        hot_.highest_sequence - (local_.is_position_reported ? 0 : mapping_->get_sequence_window());
    // Without a report, `passed_` can be old although the stream is not silent. That costs it a checkpoint, whereas the
    // next takeover may come before the next check.
    const std::int32_t lead = checkpoint.get_sequence_lead(passed_.sequence, now);
    if (has_entered_hold || (checkpoint.packets_per_kilosecond != 0 && lead < -get_sequence_threshold())) {
      propose_checkpoint(make_stopped_checkpoint(center, now), context);
    }
    return;
  }

  if (has_entered_hold) return propose_checkpoint(make_stopped_checkpoint(hot_.highest_sequence, now), context);

  const StreamTime audio_time = get_audio_time().extend_near(now);
  const StreamTime lead = checkpoint.get_timestamp_lead(hot_.highest_timestamp, audio_time);
  if (now - audio_time < 1s) {
    local_.peak_lead = std::max<StreamTime>(local_.peak_lead - kPeakLeadDecay, kMinPeakLead);
    raise_peak_lead(lead);
    if (local_.correction_score > 0) --local_.correction_score;
  }
  // A stall delays the packets of every stream at once, so lag counts only if a later packet has it too.
  const auto lagging_time = lead < -kTimestampWindow ? std::optional(get_audio_time()) : std::nullopt;
  const auto previous_time = std::exchange(local_.lagging_audio_time, lagging_time);
  const bool has_lag =
      (lagging_time && previous_time && lagging_time != previous_time) || local_.peak_lead == kMinPeakLead;
  // The lowered window must still cover a digit that is ahead of the audio.
  const bool lowers_clock = has_lag && get_highest_timestamp(now) == hot_.highest_timestamp;
  if (lowers_clock) count_correction();
  if (lowers_clock || has_event_surplus() || get_octet_surplus(*mapping_) > 0 ||
      checkpoint.get_sequence_lead(hot_.highest_sequence, now) < -get_sequence_threshold()) {
    const std::uint32_t timestamp = checkpoint.predict_timestamp(lowers_clock ? now + lead : now);
    propose_checkpoint(make_checkpoint({hot_.highest_sequence, timestamp}, now), context);
  }
}

// Events use more sequence numbers than audio does in the same time. A successor that has only the mapping must know of
// them, or they hide a step back of the source.
bool Stream::has_event_surplus() const {
  constexpr std::int64_t kMaxSurplus = 8;
  const auto digit = local_.digits.get_latest_digit();
  const auto [sequence, timestamp] = mapping_->passed;
  const StreamTime duration = to_stream_time(hot_.highest_timestamp - timestamp, get_clock_rate());
  return digit && subtract_serial(digit->output_timestamp, timestamp) > 0 &&
         is_current_source(digit->key.source_ssrc) &&
         subtract_serial(hot_.highest_sequence, sequence) - duration / get_ptime() > kMaxSurplus;
}

void Stream::record_outage(StreamTime duration, const Context& context) {
  enter_epoch(context);
  if (!local_.is_position_inherited || !is_anchored() || local_.is_blocked) return;
  Mapping mapping = copy_mapping();
  mapping.checkpoint = make_stopped_checkpoint(
      mapping.checkpoint.predict_sequence(context.now - duration + kClockErrorMargin), context.now);
  // The source has counted on, possibly through a whole cycle of sequence numbers, so it needs a new anchor.
  mapping.anchor.pin_token = PinToken::none;
  propose_mapping(mapping, context);
  local_.is_blocked = true;
}

Checkpoint Stream::make_stopped_checkpoint(std::uint32_t sequence, StreamTime now) const {
  return {now, sequence, mapping_->checkpoint.predict_timestamp(now), 0, get_clock_rate()};
}

// Per kilosecond: that of the signaled ptime, or of the source's own if that is shorter. Sequence numbers that advance
// faster were skipped or used by a digit, and a successor must not assume that this has gone on during an outage.
std::uint32_t Stream::get_max_packet_rate() const {
  const std::int64_t source_rate = hot_.short_step == 0 ? 0
                                                        : std::int64_t{hot_.clock_rate} * 1000 * ShortStepRatio::num /
                                                              (hot_.short_step * ShortStepRatio::den);
  return std::min(std::max<std::int64_t>(source_rate, 1'000'000 / parameters_.ptime_ms), kMaxPacketsPerKilosecond);
}

// The rate is the nominal one at first, and then the mean since the previous checkpoint.
Checkpoint Stream::make_checkpoint(RtpCounters counters, StreamTime now) const {
  std::uint32_t rate = has_mapping() ? mapping_->checkpoint.packets_per_kilosecond : 1'000'000U / parameters_.ptime_ms;
  if (has_mapping() && now - mapping_->checkpoint.time >= kMinRateInterval && !local_.is_position_inherited) {
    const Checkpoint& previous = mapping_->checkpoint;
    const std::int64_t packet_count = subtract_serial(counters.sequence, previous.sequence);
    rate = std::clamp<std::int64_t>(packet_count * 1'000'000 / (now - previous.time).count(), 0, get_max_packet_rate());
  }
  return {now, counters.sequence, counters.timestamp, rate, get_clock_rate()};
}

void Stream::advance_checkpoint(RtpCounters counters, const Context& context) {
  if (local_.proposal) return;
  Mapping mapping = copy_mapping();
  const std::uint32_t timestamp =
      get_later_serial(counters.timestamp, mapping.checkpoint.predict_timestamp(context.now));
  mapping.checkpoint = make_checkpoint({counters.sequence, timestamp}, context.now);
  propose_mapping(mapping, context, add_headroom(counters, context.now));
}

void Stream::propose_checkpoint(const Checkpoint& checkpoint, const Context& context) {
  Mapping mapping = copy_mapping();
  mapping.checkpoint = checkpoint;
  propose_mapping(mapping, context);
}

std::int32_t Stream::get_sequence_threshold() const { return kMinSequenceThreshold + parameters_.stagger * 3 / 4; }

// Returns the values above which a checkpoint is due.
RtpCounters Stream::get_thresholds(StreamTime now) const {
  const Checkpoint& checkpoint = mapping_->checkpoint;
  return {checkpoint.predict_sequence(now) + get_sequence_threshold(),
          checkpoint.predict_timestamp(now + kTimestampThreshold)};
}

// All limits only grow, so a sequence limit computed at `now` stays safe.
void Stream::open_steady_state(SteadyState& state, RtpCounters limits, StreamTime now) const {
  state.source_ssrc = to_underlying(mapping_->anchor.source_ssrc);
  state.clock_rate = mapping_->checkpoint.clock_rate;
  state.timestamp_limit_origin = limits.timestamp - to_ticks(now, state.clock_rate);
  state.sequence_limit = state.highest_sequence +
                         std::clamp(subtract_serial(limits.sequence, state.highest_sequence), 0, 4 * kSequenceWindow);
}

void Stream::update_fast_path(StreamTime now) {
  if (local_.is_steady) open_steady_state(hot_, apply_position_limits(get_thresholds(now), now), now);
}

void Stream::expect_timestamp_step(std::uint32_t step) {
  hot_.short_step = std::min<std::uint32_t>(step * ShortStepRatio::num / ShortStepRatio::den, kMaxShortStep);
}

void Stream::disable_fast_path() {
  local_.is_steady = false;
  hot_.sequence_limit = hot_.highest_sequence;
}

std::optional<SteadyState> Stream::export_steady_state(const Context& context) {
  const StreamTime now = context.now;
  const bool has_entered_epoch = context.epoch != Epoch{} && context.epoch == local_.epoch;
  if (has_entered_epoch && (!local_.is_position_inherited || local_.proposal)) {
    update_fast_path(now);
    return local_.is_steady ? std::optional(hot_) : std::nullopt;
  }
  if (!is_anchored() || mapping_->is_provisional() || mapping_->timing == Timing::relay ||
      parameters_.payload_types.get_class(mapping_->anchor.payload_type) != PayloadClass{get_clock_rate()}) {
    return std::nullopt;
  }
  const RtpCounters thresholds = get_thresholds(now);
  SteadyState state = make_resume_state(now);
  state.highest_timestamp = include_digits(state.highest_timestamp, now);
  open_steady_state(state, has_entered_epoch ? apply_position_limits(thresholds, now) : thresholds, now);
  return state;
}

void Stream::import_steady_state(const SteadyState& state, const Context& context) {
  enter_epoch(context);
  resume_position(state.highest_sequence);
  hot_ = state;
  hot_.epoch = static_cast<std::uint16_t>(context.epoch);
  local_.is_steady = local_.has_sent_packet = true;
  local_.lacks_final_report = false;
  inherit_octet_count(state.highest_sequence);
}

}  // namespace pomona::continuity
