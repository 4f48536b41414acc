// The part of Stream that reports its position to the standbys, and recovers the position after a takeover.
#include "continuity/stream.hpp"

namespace pomona::continuity {

// Discards what this relay knew under an earlier epoch. It runs on a stream's first use, not at the takeover.
void Stream::enter_epoch(const Context& context) {
  if (local_.epoch != context.epoch) {
    // No other active has sent a packet of a leg that was created in this epoch.
    const bool is_new_leg = mapping_ && !has_mapping() && mapping_->position_epoch == context.epoch;
    local_ = {.epoch = context.epoch,
              .is_position_inherited = mapping_ && !is_new_leg,
              .lacks_offsets = mapping_ && mapping_->timing == Timing::relay,
              .lacks_octet_count = mapping_.has_value(),
              .pin_epoch = local_.pin_epoch};
    if (is_new_leg) {
      local_.positions.add_position(mapping_->position);
      hot_.highest_sequence = mapping_->checkpoint.sequence;
      set_audio_position(mapping_->checkpoint.timestamp, mapping_->checkpoint.time);
    }
    if (local_.lacks_offsets) local_.correction_score = kMaxCorrectionScore;
    hot_.epoch = static_cast<std::uint16_t>(context.epoch);
    disable_fast_path();
  }
  if (local_.is_position_inherited) inherit_position(context);
}

// Takes the lower of two bounds: the top of the committed window, and the limits of the previous active's position.
void Stream::inherit_position(const Context& context) {
  const Checkpoint& checkpoint = mapping_->checkpoint;
  const StreamTime latest_send_time = context.predecessor_end_time + kClockErrorMargin;
  StreamTime top_time = mapping_->is_provisional() ? checkpoint.time : latest_send_time + kTimestampWindow;
  RtpCounters top{checkpoint.predict_sequence(latest_send_time) + mapping_->get_sequence_window(),
                  checkpoint.predict_timestamp(top_time)};

  const StreamTime end_time = context.predecessor_end_time + context.predecessor_clock_lead.value_or(0ms);
  const bool has_report = context.predecessor_clock_lead &&
                          to_underlying(received_epoch_) + 1 == to_underlying(context.epoch) &&
                          end_time - received_position_.time <= kPositionLifetime;
  const auto limits =
      has_report && has_received_limits_ ? mapping_->find_limits(received_position_, end_time) : std::nullopt;
  local_.is_position_reported = limits.has_value();
  if (limits) {
    top.lower_to(*limits);
    if (top.timestamp == limits->timestamp) top_time = context.predecessor_end_time + kPositionTimestampWindow;
    local_.peak_lead = std::min(checkpoint.get_timestamp_lead(top.timestamp, top_time), kTimestampThreshold);
  }
  hot_.sequence_offset = mapping_->anchor.sequence_offset;
  hot_.timestamp_offset = mapping_->anchor.timestamp_offset;
  hot_.highest_sequence = top.sequence;
  set_audio_position(top.timestamp, top_time);
  if (has_report && has_final_report_ && context.follows_switchover) adopt_final_position(context);
  // An active that has sent no packet has no final report. Otherwise that report is lost.
  const bool may_have_sent_nothing =
      is_reported_silent_ || abs(end_time - mapping_->anchor.time) < kMaxDelayAcrossTakeover;
  local_.lacks_final_report = context.follows_switchover && local_.is_position_inherited && !may_have_sent_nothing;
  local_.digits.inherit_position(hot_.highest_sequence);
  disable_fast_path();
}

void Stream::adopt_final_position(const Context& context) {
  local_.is_position_inherited = false;
  local_.is_position_reported = local_.has_sent_packet = true;
  hot_.highest_sequence = passed_.sequence;
  // Otherwise the previous active may have stopped before it installed this anchor.
  if (subtract_serial(passed_.sequence, mapping_->anchor.first_sequence) > 0) {
    hot_.sequence_offset = final_sequence_offset_;
  }
  const std::uint32_t timestamp = make_resume_state(context.predecessor_end_time).highest_timestamp;
  // final_lead_ may refer to the previous checkpoint.
  const StreamTime time = context.now + mapping_->checkpoint.get_timestamp_lead(timestamp, context.now) - final_lead_;
  set_audio_position(timestamp, std::min(time, context.predecessor_end_time));
}

// Sets all members but those of open_steady_state().
SteadyState Stream::make_resume_state(StreamTime takeover_time) const {
  // A digit can replace the audio for this long.
  constexpr StreamTime kMaxAudioInterval = 200ms;
  const Checkpoint& checkpoint = mapping_->checkpoint;
  const auto count_ticks = [&](StreamTime duration) { return to_ticks(duration, checkpoint.clock_rate); };
  const Position& position = received_position_;
  const bool has_position = received_epoch_ != Epoch{} && abs(takeover_time - position.time) <= kPositionLifetime;
  SteadyState state{.timestamp_offset = mapping_->anchor.timestamp_offset,
                    .clock_rate = checkpoint.clock_rate,
                    .highest_sequence = get_later_serial(
                        passed_.sequence, checkpoint.predict_sequence(takeover_time) - 2 * kSequenceWindow),
                    .highest_timestamp = checkpoint.predict_timestamp(takeover_time - kMaxTimestampAge),
                    .audio_time = checkpoint.predict_timestamp(-kMaxTimestampAge),
                    .sequence_offset = static_cast<std::uint16_t>(mapping_->anchor.sequence_offset),
                    .payload_type = mapping_->anchor.payload_type,
                    .resume_interval_ms = kUnknownPacketInterval};
  if (abs(checkpoint.get_timestamp_lead(passed_.timestamp, takeover_time)) < kMaxTimestampAge) {
    state.highest_timestamp = passed_.timestamp;
  }
  if (!has_position) {
    // The source may have sent without a pause. Advancing both counters keeps the sequence step within 16 bits.
    const StreamTime duration = -checkpoint.get_timestamp_lead(passed_.timestamp, takeover_time) - kMaxTimestampLag;
    const std::int64_t packet_count = std::max(duration, 0ms) / get_ptime();
    state.highest_sequence = passed_.sequence + packet_count;
    state.highest_timestamp = passed_.timestamp + count_ticks(packet_count * get_ptime());
    state.audio_time = checkpoint.predict_timestamp(-kTimestampThreshold);
    state.resume_interval_ms = parameters_.ptime_ms;
    return state;
  }
  if (has_final_report_) {
    state.resume_interval_ms = kFinalPositionMarker;
    return state;
  }
  state.audio_time = position.timestamp -
                     count_ticks(position.time.extend_near(takeover_time) + get_ptime() - kPositionTimestampWindow);
  const bool was_silent = position.sequence == passed_.sequence &&
                          subtract_serial(passed_.timestamp + count_ticks(kMaxAudioInterval), position.timestamp) < 0;
  const bool is_sparse =
      checkpoint.packets_per_kilosecond != 0 && checkpoint.packets_per_kilosecond < 1000s / kMaxAudioInterval;
  if (!was_silent && !is_sparse) state.resume_interval_ms = parameters_.ptime_ms;
  return state;
}

// The frames that the previous active passes on come in a burst, so the next one would confirm any copy as a restart.
// The doubt outlasts a digit's commit and a new pin, both of which end the anchor.
bool Stream::may_repeat_sent_audio(const InputPacket& packet, const Context& context) const {
  if (!local_.lacks_final_report || packet.header.ssrc != mapping_->anchor.source_ssrc ||
      packet.arrival_time >= context.predecessor_end_time + kMaxDelayAcrossTakeover) {
    return false;
  }
  if (local_.is_anchor_unused) return subtract_serial(map_counters(packet.header).sequence, hot_.highest_sequence) <= 0;
  const StreamTime takeover_time = context.predecessor_end_time + context.predecessor_clock_lead.value_or(0ms);
  return local_.lacks_offsets ||
         may_be_overtaken(make_resume_state(takeover_time), packet.header.timestamp + mapping_->anchor.timestamp_offset,
                          takeover_time.count());
}

// For the first audio packet after a takeover, if it fits the anchor. Returns nullopt if it can replace the inherited
// position. Otherwise the previous active may have sent higher counters, and the source needs a new anchor.
std::optional<Verdict> Stream::check_first_audio(const InputPacket& packet, RtpCounters counters,
                                                 const Context& context) {
  const StreamTime takeover_time = context.predecessor_end_time + context.predecessor_clock_lead.value_or(0ms);
  const SteadyState state = make_resume_state(takeover_time);
  // A stream with jitter usually resumes with its next packet.
  const bool is_late = may_be_overtaken(state, counters.timestamp, takeover_time.count());
  if (is_late && !context.follows_switchover) return restart_if_confirmed(packet, context);
  if (is_late || subtract_serial(counters.timestamp, state.highest_timestamp) <= 0 ||
      may_have_stepped_back(state, counters.sequence - state.highest_sequence, counters.timestamp)) {
    return propose_anchor(packet.get_arrival(), packet.clock_rate, context);
  }
  return std::nullopt;
}

// Returns whether a packet of the anchored source is close enough to an inherited position to replace it.
bool Stream::can_resume_sequence(std::uint32_t sequence) const {
  const std::int32_t step = subtract_serial(sequence, hot_.highest_sequence);
  return subtract_serial(sequence, passed_.sequence) > 0 && step >= -3 * kSequenceWindow && step <= kMaxSequenceStep;
}

// Call it when the audio packet with `sequence` becomes the position.
void Stream::resume_position(std::uint32_t sequence) {
  if (local_.is_position_inherited) local_.digits.inherit_position(sequence);
  local_.is_position_inherited = false;
}

std::optional<PositionReport> Stream::report_position(const Context& context, bool is_final) {
  enter_epoch(context);
  const StreamTime now = context.now;
  // A steady stream has neither a proposal nor a digit ahead of its audio, which saves reading them.
  if (!mapping_ || (is_final ? !local_.has_sent_packet : !local_.is_steady && local_.proposal)) return std::nullopt;
  const StreamTime lead =
      mapping_->checkpoint.get_timestamp_lead(hot_.highest_timestamp, get_audio_time().extend_near(now));
  if (!local_.is_position_inherited) raise_peak_lead(lead);
  const RtpCounters passed =
      local_.is_steady ? RtpCounters{hot_.highest_sequence, hot_.highest_timestamp} : get_passed_counters(now);
  const ReportKind kind = is_final ? ReportKind::final_packet : ReportKind::latest_packet;
  const PositionReport report{
      make_position(mapping_->checkpoint, local_.peak_lead, {passed.sequence, passed.timestamp + 1}, now),
      mapping_->revision,
      local_.has_sent_packet ? kind : ReportKind::upper_bound,
      passed.timestamp,
      hot_.sequence_offset,
      std::clamp(lead, -kMaxTimestampAge, kMaxTimestampAge)};
  if (is_final) return report;
  if (!local_.positions.add_position(report.position)) return std::nullopt;
  update_fast_path(now);
  // Lets has_slow_clock() see the next short step.
  if (lead < -kPositionTimestampWindow) expect_timestamp_step(to_ticks(get_ptime(), hot_.clock_rate));
  return report;
}

bool Stream::receive_position(const PositionReport& report, Epoch epoch) {
  const StreamTime interval = report.position.time - received_position_.time;
  const bool is_newer = epoch != received_epoch_ ? epoch > received_epoch_ : interval >= 0ms;
  const bool is_final = report.kind == ReportKind::final_packet;
  // Limits belong to one mapping. The last packet is the same under any that was proposed before it was reported.
  const bool applies_to_mapping = report.revision == revision_ ||
                                  (is_final && (!mapping_ || report.position.time - mapping_->position.time >= 0ms));
  if (!is_newer || !applies_to_mapping) return false;
  has_final_report_ = is_final;
  is_reported_silent_ = report.kind == ReportKind::upper_bound;
  if (!has_final_report_ || epoch != received_epoch_ || interval > kPositionLifetime) {
    received_position_ = report.position;
    received_epoch_ = epoch;
    has_received_limits_ = !has_final_report_;
  }
  final_sequence_offset_ = report.sequence_offset;
  final_lead_ = report.lead;
  if (report.kind != ReportKind::upper_bound) passed_ = {report.position.sequence, report.passed_timestamp};
  return true;
}

// The limits of the result are at least `highest`.
Position Stream::make_position(const Checkpoint& checkpoint, StreamTime lead, RtpCounters highest, StreamTime now) {
  return {now, highest.sequence,
          get_later_serial(checkpoint.predict_timestamp(now + lead),
                           highest.timestamp - to_ticks(kPositionTimestampWindow, checkpoint.clock_rate))};
}

// Lowers `limits` to those of every position that a standby may hold.
RtpCounters Stream::apply_position_limits(RtpCounters limits, StreamTime now) const {
  for (const Position& position : local_.positions)
    limits.lower_to(mapping_->find_limits(position, now).value_or(limits));
  if (const auto& proposal = local_.proposal; !local_.is_steady && proposal && proposal->position_epoch != Epoch{}) {
    limits.lower_to(proposal->find_limits(proposal->position, now).value_or(limits));
  }
  return limits;
}

bool Stream::is_within_positions(RtpCounters counters, StreamTime now) const {
  return counters.is_within(apply_position_limits(counters, now));
}

void Stream::raise_peak_lead(StreamTime lead) {
  if (lead > local_.peak_lead) local_.peak_lead = std::min(lead, kTimestampWindow);
}

}  // namespace pomona::continuity
