// The part of Stream that sends audio under a local anchor: one that is proposed, but not committed yet.
//
// That is safe if the committed mapping has no anchor under the current pin, and every packet stays inside its window
// and positions. A successor then has either the new anchor, or none that applies, in which case it starts above those
// limits. See models/anchors.pml and journal/local-anchors.md.
#include "continuity/stream.hpp"

namespace pomona::continuity {

// Depends only on committed state, so a successor gets the same result.
bool Stream::permits_local_anchor() const {
  if (!mapping_ || mapping_->is_provisional()) return false;
  // Under an unchanged pin, a successor could resume the previous source, and repeat sequence numbers.
  const PinToken pin_token = mapping_->anchor.pin_token;
  return !has_mapping() || (pin_token != PinToken::none && pin_token != parameters_.pin_token);
}

// Call it before the anchor for `packet` is proposed.
bool Stream::may_use_local_anchor(const InputPacket& packet) const {
  return permits_local_anchor() && !local_.proposal && packet.clock_rate == get_clock_rate();
}

// Returns whether the previous active may have sent later audio of the same source, under an anchor that was lost.
bool Stream::may_precede_local_anchor_audio(StreamTime arrival_time, const Context& context) const {
  if (!has_mapping() && !context.may_predecessor_have_stalled) return false;
  return local_.is_position_inherited && permits_local_anchor() && local_.pin_epoch != context.epoch &&
         !context.follows_switchover && arrival_time < context.predecessor_end_time + kMaxDelayAcrossTakeover;
}

// For the first packet of the anchor that has just been proposed.
Verdict Stream::start_local_anchor(InputPacket& packet, const Context& context) {
  const Anchor& anchor = local_.proposal->anchor;
  const RtpCounters start{anchor.first_sequence, anchor.first_timestamp};
  if (local_.proposal->is_provisional() || !is_bounded_by_commit(start, context.now)) return Verdict::hold;
  local_.has_local_anchor = true;
  hot_.source_ssrc = to_underlying(anchor.source_ssrc);
  hot_.sequence_offset = anchor.sequence_offset;
  hot_.timestamp_offset = anchor.timestamp_offset;
  if (const auto verdict = wait_for_first_anchor(context)) return *verdict;
  emit_audio(packet, start);
  return Verdict::forward;
}

// A leg's first anchor is used locally only while the control thread is stalled. A successor can usually rule that out,
// and then need not drop the audio of new calls. See journal/first-anchors.md.
std::optional<Verdict> Stream::wait_for_first_anchor(const Context& context) {
  if (has_mapping() || context.now >= context.control_stall_time) return std::nullopt;
  local_.has_packet_waiting_for_commit = true;
  return wait_until(context.control_stall_time);
}

// Sends audio that continues the source. Anything else waits for the commit, and so do all packets after it.
Verdict Stream::translate_with_local_anchor(InputPacket& packet, const Context& context) {
  const StreamTime now = context.now;
  if (is_event_type(packet.header.payload_type) || packet.header.ssrc != local_.proposal->anchor.source_ssrc ||
      packet.clock_rate != get_clock_rate()) {
    return Verdict::hold;
  }
  const RtpCounters counters = map_counters(packet.header);
  if (is_late_audio(counters, now)) {
    local_.sequencer.record_late_packet(packet.get_arrival());
    return Verdict::late_or_duplicate;
  }
  const std::int32_t step = subtract_serial(counters.sequence, hot_.highest_sequence);
  if (step <= 0 || step > kMaxNeighborDistance || !fits_timestamp(counters.timestamp, now)) return Verdict::hold;
  if (const auto verdict = wait_for_first_anchor(context)) return *verdict;
  if (const auto verdict = wait_for_predecessors(packet, step, now)) return *verdict;
  if (const auto verdict = wait_for_window(packet, counters, context)) return *verdict;
  check_invariant(is_bounded_by_commit(counters, now), "a successor can bound each packet under a local anchor");
  emit_audio(packet, counters);
  return Verdict::forward;
}

// Returns whether a successor that lacks the pending proposal starts above `counters`, and not too far above.
bool Stream::is_bounded_by_commit(RtpCounters counters, StreamTime now) const {
  return !is_anchored() && mapping_->permits_packet(counters, now) && is_within_positions(counters, now) &&
         !is_lagging(counters.timestamp, now);
}

}  // namespace pomona::continuity
