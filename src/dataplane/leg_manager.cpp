#include "dataplane/leg_manager.hpp"

#include <utility>

namespace pomona::dataplane {
namespace {

// A longer interval between sweeps means that this worker was not active, had no lease or was paused.
constexpr Duration kMaxReceptionGap = 500ms;
// For all workers together. A local anchor takes the control thread 1 to 3 us, so this rate leaves it time for the
// proposals that packets wait for. See journal/repin-latency.md.
constexpr std::size_t kLocalAnchorsPerInterval = 256;
constexpr Duration kLocalAnchorInterval = 1ms;

}  // namespace

void LegManager::set_leg(const SetLeg& command) {
  check_invariant(table_.contains(command.slot), "SetLeg.slot is in the virtual endpoint space");
  const std::optional<PeerLeg>& peer = command.peer;
  const EngineIndex engine = peer ? kNoEngine : command.pin_token != PinToken::none ? command.engine : EngineIndex{};
  check_invariant(peer ? table_.contains(peer->slot) : to_underlying(engine) < kMaxEngineCount,
                  "SetLeg.peer is in the virtual endpoint space, and SetLeg.engine is less than kMaxEngineCount");
  if (const Leg* const previous = table_.find_leg(command.slot)) release_next_hops(*previous);
  Leg& leg = table_.find_or_add_leg(command.slot);

  const Endpoint remote = command.remote.is_specified() ? command.remote : Endpoint{};
  const bool has_same_remote = remote == Endpoint{leg.inbound.remote_address, leg.inbound.remote_port};
  const bool awaits_source = sources_.update_confirmation(leg, command, has_same_remote);
  leg.needs_source_report = command.awaits_source;
  leg.challenge_number = command.challenge_number;
  leg.sends_rtp_to_remote = command.sends_rtp_to_remote;
  leg.remote_payload_types = command.remote_payload_types;
  if (leg.inbound.maps_payload_types) payload_type_maps_.erase(command.slot);
  const bool maps_payload_types = peer && !peer->payload_types.is_empty();
  if (maps_payload_types) payload_type_maps_.emplace(command.slot, peer->payload_types);
  if (!has_same_remote || command.idle_timeout_s != leg.idle_timeout_s) leg.activity_time = context_.now;
  sbcs_.replace_address(leg.inbound.remote_address, remote.address, command.idle_timeout_s * 1s);
  leg.idle_timeout_s = command.idle_timeout_s;
  leg.inbound = {.pin_token = command.pin_token,
                 .remote_address = remote.address,
                 .clock_rate = leg.inbound.statistics.has_source
                                   ? leg.inbound.clock_rate
                                   : command.remote_payload_types.get_default_clock_rate(),
                 .remote_port = remote.port,
                 .engine = engine,
                 .target_slot = peer ? peer->slot : command.first_slot,
                 .leg_index = command.leg_index,
                 .maps_payload_types = maps_payload_types,
                 .has_received = leg.inbound.has_received && has_same_remote,
                 .is_filtered = blocker_.set_filter(command, context_.now),
                 .is_opaque = command.is_opaque,
                 .statistics = leg.inbound.statistics};
  const PinToken stream_token = command.is_opaque ? PinToken::none : command.pin_token;
  leg.outbound = {.pin_token = stream_token,
                  .remote_address = remote.address,
                  .ssrc = command.ssrc,
                  .next_hop = neighbors_.acquire_next_hop(remote.address),
                  .engine = engine,
                  .sent_packet_count = leg.outbound.sent_packet_count};
  leg.set_awaits_source(awaits_source);
  leg.rtcp_mux = command.rtcp_mux;
  leg.remote_rtcp = command.rtcp_mux || !remote.is_specified() ? remote : command.remote_rtcp;
  leg.rtcp_next_hop = neighbors_.acquire_next_hop(leg.remote_rtcp.address);
  ++get_address_use(leg).leg_count;
  update_leg_counts(leg, 1);
  sources_.set_candidates(command);

  leg.stream.set_parameters({stream_token, command.payload_types, command.ptime_ms,
                             static_cast<std::uint8_t>(command.slot), !leg.sends_rtp_to_remote || command.is_opaque},
                            get_active_epoch());
  release_held_frames(leg);
}

void LegManager::set_pins(const SetPins& command) {
  const auto prefetch_leg = [&](const SetPins::Entry& entry) {
    check_invariant(table_.contains(entry.slot) && to_underlying(entry.engine) < kMaxEngineCount,
                    "SetPins has slots of the virtual endpoint space, and engines below kMaxEngineCount");
    if (const Leg* const leg = table_.peek_leg(entry.slot)) {
      prefetch_bytes(leg, sizeof(Leg));
      table_.prefetch_kernel_copy(*leg);
    }
  };
  process_with_prefetch(std::span(command.entries), prefetch_leg, [&](const SetPins::Entry& entry) {
    Leg* const leg = table_.find_leg(entry.slot);
    if (leg == nullptr || leg->is_direct()) return;
    leg->inbound.pin_token = leg->outbound.pin_token = entry.pin_token;
    leg->inbound.engine = leg->outbound.engine = entry.engine;
    leg->stream.set_pin(entry.pin_token, get_active_epoch());
    release_held_frames(*leg);
  });
}

void LegManager::check_holder(const CheckHolder& command) {
  if (Leg* const leg = find_leg(command.slot)) sources_.check_holder(*leg, command);
}

void LegManager::report_orphan_packet(LegSlot slot, Ipv4Address source) {
  const auto second = static_cast<std::uint8_t>(context_.now.time_since_epoch() / 1s % UINT8_MAX + 1);
  std::uint8_t& report_second = *orphan_report_seconds_.get_pointer<std::uint8_t>(to_underlying(slot));
  if (context_.has_bulk_event_space() && std::exchange(report_second, second) != second) {
    context_.queue_event(OrphanPacket{slot, source});
  }
}

void LegManager::set_mapping(const SetMapping& command) {
  Leg* const leg = find_leg(command.slot);
  if (leg == nullptr || command.mapping.empty()) return;
  const auto mapping = continuity::decode_mapping(command.mapping);
  if (!mapping) return context_.count_drop(DropReason::malformed_mapping);
  leg->stream.install_mapping(*mapping);
  // A late copy restores its legs after their engine has reported its outage.
  if (const auto end_time = find_media_end_time(*leg); end_time && *end_time < context_.role.election_time) {
    late_mapping_slots_.push_back(command.slot);
  }
  release_held_frames(*leg);
}

void LegManager::report_final_statistics(LegSlot slot) {
  if (const Leg* const leg = find_leg(slot)) {
    context_.channel.final_statistics.push({slot, leg->outbound.ssrc, get_statistics(slot)});
  }
}

void LegManager::clear_leg(LegSlot slot) {
  Leg* const leg = find_leg(slot);
  if (leg == nullptr) return;
  release_next_hops(*leg);
  pool_.drop_frames(leg->held_frames, DropReason::unknown_leg);
  blocker_.remove_leg(slot);
  sources_.remove_leg(slot);
  if (leg->inbound.maps_payload_types) payload_type_maps_.erase(slot);
  sbcs_.replace_address(leg->inbound.remote_address, {}, leg->idle_timeout_s * 1s);
  table_.remove_leg(*leg);
}

void LegManager::clear_legs() {
  for (const Leg& leg : table_.get_entries()) {
    if (leg.slot) clear_leg(*leg.slot);
  }
}

void LegManager::release_all_held_frames() {
  // A standby's legs hold nothing, so a takeover does not visit them.
  if (!context_.role.is_active) return;
  for (Leg& leg : table_.get_entries()) {
    if (!leg.slot || (leg.held_frames.is_empty() && !leg.stream.is_proposal_awaited())) continue;
    pool_.prepend_frames(table_.find_leg(*leg.slot)->held_frames, backlog_);
    // A canceled switchover resumes the same epoch, and its proposals were discarded.
    leg.stream.repeat_proposal();
  }
}

void LegManager::schedule_release(Leg& leg, continuity::StreamTime time) {
  if (leg.release_time && *leg.release_time - time <= 0ms) return;
  leg.release_time = time;
  releases_.emplace(time, *leg.slot);
}

void LegManager::release_due_frames() {
  for (; !releases_.empty() && releases_.top().first <= context_.stream_context.now; releases_.pop()) {
    const auto [time, slot] = releases_.top();
    Leg* const leg = table_.find_leg(slot);
    if (leg == nullptr || leg->release_time != time) continue;
    leg->release_time.reset();
    release_held_frames(*leg);
  }
}

Duration LegManager::get_release_delay() const {
  if (releases_.empty()) return Duration::max();
  return std::max<Duration>(releases_.top().first - context_.group_clock.to_group_time(context_.now), {});
}

LegStatistics LegManager::get_statistics(LegSlot slot) const {
  const Leg* const leg = find_leg(slot);
  if (leg == nullptr) return {};
  const continuity::ReceptionStatistics& received = leg->inbound.statistics;
  const continuity::QualityMeter& meter = table_.get_meter(*leg);
  const continuity::ReceiverReport& report = meter.get_receiver_report();
  LegQuality quality = meter.get_quality();
  if (received.has_source) quality.remote_ssrc = Ssrc{received.ssrc};
  return {.received_packet_count = received.packet_count,
          .received_byte_count = received.byte_count,
          .lost_packet_count = received.lost_count,
          .jitter_ms = get_jitter_ms(received, leg->inbound.clock_rate),
          .reported_expected_count = report.expected_packet_count,
          .reported_lost_count = report.lost_packet_count,
          .reported_jitter_ms = report.jitter_ms,
          .sent_packet_count = leg->swept_sent_packet_count + leg->outbound.sent_packet_count,
          .wrong_source = sources_.find_wrong_source(*leg),
          .quality = quality};
}

Neighbor::AddressUse& LegManager::get_address_use(const Leg& leg) {
  const VirtualEndpointSpace& space = context_.config.endpoint_space;
  auto& address_uses = neighbors_.get_neighbor(leg.outbound.next_hop).address_uses;
  address_uses.resize(space.address_count);
  return address_uses[space.get_address_index(space.get_endpoint(*leg.slot).address)];
}

void LegManager::queue_proposal(Leg& leg) {
  // The earlier entry may be in deferred_slots_.
  if (leg.is_proposal_queued && !leg.stream.is_proposal_awaited()) return;
  // If the queue is full of cleared legs, the sweep tries again.
  if (proposal_slots_.size() == proposal_slots_.capacity()) return;
  leg.is_proposal_queued = true;
  proposal_slots_.push_back(*leg.slot);
}

void LegManager::send_proposals() {
  auto slot = proposal_slots_.begin();
  for (; slot != proposal_slots_.end() && context_.has_bulk_event_space(); ++slot) {
    Leg* const leg = table_.find_leg(*slot);
    if (leg == nullptr) continue;
    if (leg->stream.has_local_anchor() && !leg->stream.is_proposal_awaited()) {
      deferred_slots_.push_back(*slot);
    } else {
      send_proposal(*leg);
    }
  }
  proposal_slots_.erase(proposal_slots_.begin(), slot);

  if (deferred_slots_.empty() || context_.now < deferral_end_time_) return;
  deferral_end_time_ = context_.now + kLocalAnchorInterval;
  const std::size_t max_count = kLocalAnchorsPerInterval / context_.shared.channels.size();
  for (std::size_t count = 0; count < max_count && !deferred_slots_.empty() && context_.has_bulk_event_space();
       ++count) {
    if (Leg* const leg = table_.find_leg(deferred_slots_.front())) send_proposal(*leg);
    deferred_slots_.pop_front();
  }
}

void LegManager::send_proposal(Leg& leg) {
  leg.is_proposal_queued = false;
  if (!context_.role.is_active) return;
  const auto mapping = leg.stream.take_proposal(context_.stream_context);
  if (!mapping) return;
  Counters& counters = context_.channel.counters;
  WorkerContext::add_count(leg.stream.is_blocked() || leg.stream.has_local_anchor()
                               ? counters.anchor_proposal_count
                               : counters.checkpoint_proposal_count);
  const bool is_urgent = leg.stream.is_proposal_awaited() && leg.stream.has_mapping();
  context_.has_new_events |= is_urgent;
  context_.queue_event(MappingProposal{context_.role.epoch, *leg.slot, leg.outbound.ssrc, leg.inbound.pin_token,
                                       continuity::encode_mapping(*mapping), is_urgent});
}

void LegManager::sweep_legs() {
  const Duration interval = context_.now - std::exchange(sweep_time_, context_.now);
  // Only worker 0 answers ARP and checks the link, so while it is stalled media may not reach this worker either.
  const Duration first_worker_delay = context_.now - context_.shared.channels[0].progress_time.load();
  if (std::max(interval, first_worker_delay) > kMaxReceptionGap || !context_.shared.is_media_link_up)
    reception_start_time_ = context_.now;
  reception_start_time_ = std::max(reception_start_time_, context_.activation_time);
  if (context_.shared.media_paths.is_gateway_down(context_.now)) gateway_outage_time_ = context_.now;

  sweep_.visit_due_legs(table_, context_.now, [&](Leg& leg) { sweep_leg(leg); });
}

void LegManager::apply_media_outages() {
  for (const LegSlot slot : late_mapping_slots_) {
    if (Leg* const leg = find_leg(slot)) apply_media_outage(*leg);
  }
  late_mapping_slots_.clear();
  const std::uint32_t outage_count = context_.shared.media_outage_count;
  if (std::exchange(media_outage_count_, outage_count) == outage_count) return;
  for (Leg& leg : table_.get_entries()) {
    if (leg.slot) apply_media_outage(leg);
  }
}

std::optional<TimePoint> LegManager::find_media_end_time(const Leg& leg) const {
  if (leg.is_direct()) return std::nullopt;
  return context_.shared.media_end_times[to_underlying(leg.outbound.engine)].find_deadline(context_.role.epoch);
}

void LegManager::apply_media_outage(Leg& leg) {
  const std::optional<TimePoint> end_time = find_media_end_time(leg);
  if (!end_time) return;
  table_.find_leg(*leg.slot);
  leg.stream.record_outage(std::chrono::floor<continuity::StreamTime>(context_.now - *end_time),
                           context_.stream_context);
  if (leg.stream.has_unsent_proposal()) queue_proposal(leg);
}

void LegManager::sweep_leg(Leg& leg) {
  leg.swept_sent_packet_count += std::exchange(leg.outbound.sent_packet_count, 0);
  pool_.expire_frames(leg.held_frames);
  leg.stream.check_window(context_.stream_context);
  if (leg.stream.has_unsent_proposal()) queue_proposal(leg);
  if (leg.inbound.awaits_source) sources_.expire_muting(leg);
  if (leg.has_confirmed_source() && context_.has_bulk_event_space()) {
    context_.queue_event(SourceConfirmed{*leg.slot, leg.outbound.ssrc, leg.challenge_number});
  }

  leg.has_new_quality |=
      table_.get_meter(leg).sample_reception(leg.inbound.statistics, leg.inbound.clock_rate, context_.get_group_time());
  // The packet may date from the previous sweep.
  if (leg.inbound.has_received) sbcs_.record_packet(leg.inbound.remote_address, context_.now - kSweepPeriod);
  leg.record_activity(context_.now);
  report_idle_leg(leg);
}

void LegManager::report_idle_leg(const Leg& leg) {
  TimePoint silence_start_time = std::max(leg.activity_time, reception_start_time_);
  if (is_behind_gateway(leg)) silence_start_time = std::max(silence_start_time, gateway_outage_time_);
  const std::chrono::seconds idle_timeout{leg.idle_timeout_s};
  LegIdle report{*leg.slot, leg.outbound.ssrc, silence_start_time + idle_timeout, context_.now};
  if (context_.now < report.expiry_time || !context_.has_bulk_event_space()) return;
  if (const Ipv4Address address = leg.inbound.remote_address; address != Ipv4Address{}) {
    const TimePoint max_expiry_time = std::max(report.expiry_time, silence_start_time + context_.config.hold_timeout);
    const TimePoint expiry_time =
        sbcs_.confirm_reachability(address, report.expiry_time, idle_timeout).value_or(max_expiry_time);
    report.is_sbc_unreachable = context_.now < std::min(expiry_time, max_expiry_time);
    if (report.is_sbc_unreachable && (leg.inbound.awaits_source || !sbcs_.is_unreachable(address))) return;
    if (!report.is_sbc_unreachable) report.expiry_time = std::min(expiry_time, max_expiry_time);
  }
  // Unlike the statistics, a mapping survives a takeover.
  report.has_received = leg.inbound.statistics.packet_count > 0 || leg.stream.has_mapping();
  context_.emit_event(report);
}

bool LegManager::is_behind_gateway(const Leg& leg) const {
  return neighbors_.get_neighbor(leg.outbound.next_hop).address == context_.config.gateway;
}

void LegManager::update_leg_counts(const Leg& leg, int change) {
  if (leg.outbound.next_hop == NeighborIndex::none) return;
  WorkerChannel& channel = context_.channel;
  (is_behind_gateway(leg) ? channel.routed_leg_count : channel.on_link_leg_count) += change;
}

void LegManager::release_next_hops(const Leg& leg) {
  --get_address_use(leg).leg_count;
  update_leg_counts(leg, -1);
  neighbors_.release_neighbor(leg.outbound.next_hop);
  neighbors_.release_neighbor(leg.rtcp_next_hop);
}

void LegManager::release_held_frames(Leg& leg) {
  if (!leg.stream.is_blocked()) pool_.prepend_frames(leg.held_frames, backlog_);
}

}  // namespace pomona::dataplane
