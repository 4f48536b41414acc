#include "continuity/stream.hpp"

#include <utility>

namespace pomona::continuity {
namespace {

// After a source change, packets of the previous source can be reordered ones for this long.
constexpr StreamTime kSourceOverlap = 200ms;

// A reservation for inserted events changes the sequence offset, but not the anchor.
bool is_same_anchor(Anchor left, const Anchor& right) {
  left.sequence_offset = right.sequence_offset;
  return left == right;
}

}  // namespace

void Stream::set_parameters(const StreamParameters& parameters, Epoch active_epoch) {
  check_invariant(parameters.payload_types.get_default_clock_rate() != 0 && parameters.ptime_ms != 0,
                  "the default clock rate and ptime_ms are positive");
  set_pin(parameters.pin_token, active_epoch);
  parameters_ = parameters;
}

void Stream::set_pin(PinToken pin_token, Epoch active_epoch) {
  disable_fast_path();
  if (pin_token == parameters_.pin_token) return;
  parameters_.pin_token = pin_token;
  local_.pin_epoch = active_epoch;
  local_.digits.end_source();
  local_.sequencer.end_source();
  if (local_.proposal && mapping_ && local_.proposal->digit != mapping_->digit) {
    local_.is_digit_anchor_unused = local_.is_installed_digit_unused;
  }
  clear_proposal();
}

void Stream::install_mapping(const Mapping& mapping) {
  // A repeated proposal can commit twice.
  if (mapping == mapping_) return;
  // A final report can overtake its active's last commit. The older position stays, so that the report still expires.
  has_final_report_ &= mapping.position_epoch == received_epoch_ &&
                       abs(mapping.position.time - received_position_.time) <= kPositionLifetime;
  const bool ends_local_anchor = mapping == local_.proposal && local_.has_local_anchor && !is_proposal_awaited();
  if (mapping == local_.proposal) {
    clear_proposal();
  } else {
    if (!has_final_report_) received_position_ = mapping.position;
    received_epoch_ = mapping.position_epoch;
    has_received_limits_ = !has_final_report_ && received_epoch_ != Epoch{};
    // If this relay has sent nothing, the position must be derived from `mapping`.
    if (!local_.proposal && (!mapping_ || local_.is_position_inherited)) local_.epoch = Epoch{};
  }
  if (!mapping_ || !is_same_anchor(mapping_->anchor, mapping.anchor)) {
    hot_.sequence_offset = mapping.anchor.sequence_offset;
    hot_.timestamp_offset = mapping.anchor.timestamp_offset;
  }
  if (!mapping_ || !mapping_->checkpoint.has_same_clock(mapping.checkpoint)) local_.peak_lead = {};
  local_.positions = {};
  if (mapping.position_epoch != Epoch{}) local_.positions.add_position(mapping.position);
  mapping_ = mapping;
  passed_ = has_final_report_ ? get_later_counters(passed_, mapping.passed) : mapping.passed;
  revision_ = mapping.revision;
  disable_fast_path();
  // Its latest packet would have made it steady. Until the next one, each report would otherwise read its digits.
  local_.is_steady = ends_local_anchor && mapping.timing == Timing::source;
}

std::optional<Mapping> Stream::take_proposal(const Context& context) {
  enter_epoch(context);
  if (!local_.has_unsent_proposal) return std::nullopt;
  local_.has_unsent_proposal = false;
  return local_.proposal;
}

bool Stream::is_late_or_duplicate(const packet::RtpHeader& header, const Context& context) const {
  // A successor that has the position can tell a longer step back from a restart.
  const std::int32_t max_distance = context.reports_positions ? kMaxNeighborDistance : kMaxMisorder;
  const auto is_behind = [&](std::uint16_t sequence_offset) {
    return static_cast<std::uint16_t>(hot_.highest_sequence - header.sequence_number - sequence_offset) < max_distance;
  };
  // A steady stream needs only its hot state.
  if (has_fast_path(context)) return header.ssrc == Ssrc{hot_.source_ssrc} && is_behind(hot_.sequence_offset);
  if (local_.epoch != context.epoch || local_.is_position_inherited) return false;
  if (is_current_source(header.ssrc)) return is_behind(hot_.sequence_offset);
  return local_.has_local_anchor && local_.proposal->anchor.source_ssrc == header.ssrc &&
         is_behind(hot_.sequence_offset);
}

bool Stream::precedes_sent_packet(const packet::RtpHeader& header, const Context& context) {
  enter_epoch(context);
  // The pending mapping may end this anchor, so a held packet is judged after its commit.
  if (!is_current_source(header.ssrc) || local_.is_blocked) return false;
  const RtpCounters sent =
      local_.has_sent_packet ? RtpCounters{hot_.highest_sequence, hot_.highest_timestamp} : passed_;
  // A stopped clock repeats its timestamp.
  return map_counters(header).is_within({sent.sequence - 1, sent.timestamp});
}

Verdict Stream::translate_irregular_packet(packet::RtpHeader& header, Bytes payload, StreamTime arrival_time,
                                           const Context& context) {
  enter_epoch(context);
  if (local_.is_blocked) return Verdict::hold;
  const auto [clock_rate, is_event] = parameters_.payload_types.get_class(header.payload_type);
  if (!is_event && precedes_source_change(header, arrival_time)) return Verdict::late_or_duplicate;
  // After a recovery, only an anchor that still applies shows whether the previous active has sent a later packet.
  if (local_.is_position_inherited && !context.predecessor_clock_lead && !context.follows_switchover && has_mapping() &&
      header.ssrc == mapping_->anchor.source_ssrc &&
      (local_.lacks_offsets || (is_event && has_anchor_of_earlier_pin())) &&
      arrival_time < context.predecessor_end_time + kMaxDelayAcrossTakeover) {
    return Verdict::late_or_duplicate;
  }
  if (!mapping_) {
    // Without an initial window, the output starts with the first source's own values.
    hot_.highest_sequence = header.sequence_number - 1U;
    set_audio_position(header.timestamp - to_ticks(get_ptime(), get_clock_rate()), arrival_time - get_ptime());
  }
  if (!is_event) local_.payload_size_units = to_payload_size_units(payload.size());
  InputPacket packet{header, payload, arrival_time, clock_rate};
  const Verdict verdict = local_.has_local_anchor ? translate_with_local_anchor(packet, context)
                          : is_event              ? translate_event(packet, context)
                                                  : translate_audio(packet, context);
  if (verdict == Verdict::hold) {
    // A pending proposal has now become urgent.
    repeat_proposal();
    local_.is_blocked = true;
  }
  disable_fast_path();
  // Only a packet that is forwarded here releases the waiting ones.
  local_.is_steady = verdict == Verdict::forward && !is_event && is_anchored() && !local_.proposal &&
                     !mapping_->is_provisional() && mapping_->timing == Timing::source &&
                     !local_.sequencer.has_waiting_packet(context.now);
  update_fast_path(context.now);
  return verdict;
}

bool Stream::is_anchored() const {
  return mapping_ && parameters_.pin_token != PinToken::none && mapping_->anchor.pin_token == parameters_.pin_token;
}

// Only `hot_` has the source of a local anchor that the new pin has canceled.
bool Stream::is_source_of_earlier_pin(Ssrc ssrc) const {
  return mapping_ && !is_anchored() &&
         ((has_mapping() && ssrc == mapping_->anchor.source_ssrc) || ssrc == Ssrc{hot_.source_ssrc});
}

bool Stream::is_current_source(Ssrc ssrc) const { return is_anchored() && ssrc == mapping_->anchor.source_ssrc; }

bool Stream::is_previous_source(Ssrc ssrc) const {
  return is_anchored() && ssrc != mapping_->anchor.source_ssrc && ssrc == mapping_->anchor.previous_ssrc;
}

std::uint32_t Stream::get_clock_rate() const {
  return mapping_ ? mapping_->checkpoint.clock_rate : parameters_.payload_types.get_default_clock_rate();
}

// Returns the offset in use, extended like that of the anchor.
std::uint32_t Stream::get_sequence_offset() const {
  return extend_sequence(hot_.sequence_offset, mapping_ ? mapping_->anchor.sequence_offset : 0);
}

RtpCounters Stream::map_counters(const packet::RtpHeader& header) const {
  return {extend_sequence(header.sequence_number + hot_.sequence_offset, hot_.highest_sequence),
          header.timestamp + hot_.timestamp_offset};
}

// Returns whether audio is a late packet of the previous source. With a later timestamp, that source may be resuming.
bool Stream::precedes_source_change(const packet::RtpHeader& header, StreamTime arrival_time) const {
  return is_previous_source(header.ssrc) && abs(arrival_time - mapping_->anchor.time) < kSourceOverlap &&
         (!local_.has_replaced_source ||
          subtract_serial(header.timestamp + local_.previous_timestamp_offset, mapping_->anchor.first_timestamp) < 0);
}

// Returns whether a packet is whole ptimes behind the stream, as a late one nearly always is.
bool Stream::is_aligned(RtpCounters counters, StreamTime now) const {
  const auto [sequence, timestamp] = counters;
  if (mapping_->timing == Timing::relay && hot_.highest_sequence - sequence >= kMaxNeighborDistance) return false;
  const std::uint32_t interval = get_ticks_per_packet();
  return (hot_.highest_timestamp - timestamp) % interval == 0 ||
         (get_highest_timestamp(now) - timestamp) % interval == 0;
}

// A backlog arrives in a burst, so a short delay puts one of its packets far behind. Restarted counters can look the
// same, so this holds only just after a backlog.
bool Stream::is_overtaken_by_backlog(RtpCounters counters, StreamTime now) const {
  return local_.sequencer.has_recent_backlog(now) && hot_.highest_sequence - counters.sequence < kMaxSequenceStep &&
         get_highest_timestamp(now) - counters.timestamp <= to_ticks(kMaxTimestampAge, get_clock_rate());
}

Verdict Stream::wait_until(StreamTime time) {
  local_.retry_time = time;
  return Verdict::wait;
}

// Returns nullopt if it is the turn of `packet`.
std::optional<Verdict> Stream::wait_for_predecessors(const InputPacket& packet, std::int32_t sequence_step,
                                                     StreamTime now) {
  const std::int32_t missing_count = local_.is_position_inherited || local_.is_anchor_unused ? 0 : sequence_step - 1;
  StreamTime due_time = packet.arrival_time;
  if (missing_count > 0 && is_current_source(packet.header.ssrc)) {
    const StreamTime lead = mapping_->checkpoint.get_timestamp_lead(map_counters(packet.header).timestamp, now);
    due_time = std::min(get_audio_time().extend_near(now) + sequence_step * get_ptime(),
                        now + lead - std::min<StreamTime>(local_.peak_lead, 0ms));
  }
  const StreamTime release_time = local_.sequencer.get_release_time(packet.get_arrival(), missing_count, due_time, now);
  return now < release_time ? std::optional(wait_until(release_time)) : std::nullopt;
}

void Stream::emit_packet(InputPacket& packet, RtpCounters counters) {
  local_.sequencer.record_late_packet(packet.get_arrival());
  local_.sequencer.finish_wait(packet.header);
  local_.has_sent_packet = true;
  inherit_octet_count(counters.sequence - 1);
  hot_.highest_sequence = counters.sequence;
  hot_.octet_count += packet.payload.size();
  packet.header.sequence_number = counters.sequence;
  packet.header.timestamp = counters.timestamp;
}

Mapping Stream::copy_mapping() const {
  const std::uint32_t sequence = hot_.highest_sequence + 1;
  Mapping mapping = mapping_.value_or(Mapping{
      .anchor = {.first_sequence = sequence, .first_timestamp = hot_.highest_timestamp}, .initial_sequence = sequence});
  if (mapping.window == Window::initial) {
    mapping.window = Window::full;
    // Takeovers may have raised the position. No sender report has stated a packet count yet.
    if (!local_.has_sent_packet) mapping.initial_sequence = sequence;
  }
  // A digit in progress keeps its timestamp if the offset changes.
  if (const auto digit = local_.digits.get_latest_digit(); digit && !local_.is_digit_anchor_unused) {
    mapping.digit = digit;
  }
  return mapping;
}

// For a mapping whose first packet follows the highest one so far.
void Stream::start_above_position(Mapping& mapping) {
  if (local_.is_position_inherited && !local_.is_position_reported) mapping.window = Window::provisional;
  local_.is_position_inherited = false;
}

// A commit cancels the reported positions, so `mapping` gets a new one, which permits `next_packet`.
void Stream::propose_mapping(Mapping mapping, const Context& context, std::optional<RtpCounters> next_packet) {
  // It also differs from that of a canceled proposal, and from those of the slot's previous leg.
  mapping.revision = (mapping_ ? mapping_->revision : context.now.count()) + ++local_.proposal_count;
  const std::uint32_t nominal_rate = 1'000'000U / parameters_.ptime_ms;
  mapping.max_packets_per_second = (std::max(nominal_rate, mapping.checkpoint.packets_per_kilosecond) + 500) / 1000;
  if (local_.correction_score == kMaxCorrectionScore) mapping.timing = Timing::relay;
  const Anchor& anchor = mapping.anchor;
  const bool is_new_anchor = !mapping_ || !is_same_anchor(mapping_->anchor, anchor);
  update_octet_limit(mapping, is_new_anchor);
  mapping.passed = is_new_anchor            ? RtpCounters{anchor.first_sequence - 1, anchor.first_timestamp - 1}
                   : local_.has_sent_packet ? get_passed_counters(context.now)
                                            : passed_;
  RtpCounters highest{hot_.highest_sequence, get_highest_timestamp(context.now)};
  if (next_packet) highest = {next_packet->sequence, get_later_serial(next_packet->timestamp, highest.timestamp)};
  const bool keeps_clock = mapping_ && mapping_->checkpoint.has_same_clock(mapping.checkpoint);
  mapping.position =
      make_position(mapping.checkpoint, keeps_clock ? StreamTime{local_.peak_lead} : 0ms, highest, context.now);
  mapping.position_epoch = context.reports_positions ? context.epoch : Epoch{};
  local_.is_installed_digit_unused = local_.is_digit_anchor_unused;
  local_.proposal = mapping;
  local_.proposal_time = context.now;
  local_.has_unsent_proposal = true;
  disable_fast_path();
}

void Stream::clear_proposal() {
  local_.proposal.reset();
  local_.is_blocked = local_.has_packet_waiting_for_commit = local_.has_unsent_proposal = local_.has_local_anchor =
      false;
}

}  // namespace pomona::continuity
