#include "dataplane/media_forwarder.hpp"

#include "dataplane/staged_loop.hpp"

namespace pomona::dataplane {
namespace {

using continuity::Verdict;

constexpr std::size_t kMaxMediaSize = kMaxUdpPayloadSize - packet::kTunnelHeaderSize;
static_assert(continuity::kMaxRtcpGrowth <= packet::kTunnelHeaderSize);

// Covers kMaxFrameAge and a backlog, at a ptime of 10 ms with interleaved events.
constexpr std::uint32_t kMaxHeldFramesPerLeg = 128;

// Tells a late packet from a sender that steps only its sequence numbers back.
constexpr Duration kMaxJitter = 100ms;

// A worker that receives this many frames without emptying its queue is overloaded. It is about 20 ms of peak load.
constexpr std::size_t kMaxContinuousFrameCount = 1 << 16;

// An opaque datagram never goes to an engine, so it needs no room for the tunnel header.
bool is_oversized(Bytes media, const Leg& leg) {
  return media.size() > kMaxMediaSize && (!leg.inbound.is_opaque || media.size() > kMaxUdpPayloadSize);
}

bool is_event_type(const Leg& leg, port::Direction direction, std::uint8_t payload_type) {
  return direction == port::Direction::to_remote ? leg.stream.is_event_type(payload_type)
                                                 : leg.remote_payload_types.get_class(payload_type).is_event;
}

}  // namespace

// Returns nullptr if the frame was dropped or held.
[[gnu::always_inline]] inline const MacAddress* MediaForwarder::resolve_engine(const MediaFrame& frame,
                                                                               const InboundFlow& flow) {
  if (flow.pin_token == PinToken::none) [[unlikely]] {
    context_.count_drop(DropReason::unpinned);
    return nullptr;
  }
  return neighbors_.resolve_or_hold(engines_.get_engine(flow.engine).next_hop, frame.frame);
}

[[gnu::always_inline]] inline void MediaForwarder::send_to_engine(const MediaFrame& frame, const InboundFlow& flow,
                                                                  const MacAddress& next_hop, packet::TunnelType type,
                                                                  const Bytes& media) {
  const std::size_t size = packet::kTunnelHeaderSize + media.size();
  std::uint8_t* output = transmitter_.allocate_udp(Fencing::required, size);
  const WorkerContext& context = context_;
  const LegSlot slot = frame.slot;
  WorkerContext::add_count(context.channel.counters.to_engine_packet_count);
  output = transmitter_.write_udp_header(
      output, next_hop, {context.config.endpoint_space.first_address, get_tunnel_port(slot)},
      {engines_.get_engine(flow.engine).address, get_tunnel_port(flow.target_slot)}, size);
  output = packet::write_tunnel_header(
      output, {type, flow.leg_index, context.config.group, context.role.epoch, slot, flow.pin_token});
  std::memcpy(output, media.data(), media.size());
  transmitter_.finish_udp();
}

[[gnu::always_inline]] inline void MediaForwarder::send_rtp_to_remote(const Bytes& media, const LegSlot& slot,
                                                                      OutboundFlow& flow, const MacAddress& next_hop,
                                                                      const packet::RtpHeader& header) {
  std::uint8_t* output = transmitter_.allocate_udp(Fencing::required, media.size());
  ++flow.sent_packet_count;
  WorkerContext::add_count(context_.channel.counters.to_remote_packet_count);
  output = transmitter_.write_udp_header(output, next_hop, context_.config.endpoint_space.get_endpoint(slot),
                                         {flow.remote_address, flow.remote_port}, media.size());
  std::memcpy(output, media.data(), media.size());
  packet::rewrite_rtp_header(output, header);
  transmitter_.finish_udp();
}

// Returns whether the previous active has passed on an SBC's packet so late that, back from the engine, it might count
// as a restart.
[[gnu::always_inline]] inline bool MediaForwarder::is_late_from_peer(const MediaFrame& frame, const InboundFlow& flow,
                                                                     const packet::RtpHeader& header) const {
  const continuity::ReceptionStatistics& received = flow.statistics;
  if (static_cast<std::int16_t>(received.highest_sequence - header.sequence_number) < continuity::kMaxNeighborDistance)
      [[likely]] {
    return false;
  }
  const std::uint32_t transit = continuity::to_arrival_ticks(arrival_time_us_, flow.clock_rate) - header.timestamp;
  return received.has_source && header.ssrc == Ssrc{received.ssrc} && is_from_peer(frame) &&
         continuity::to_stream_time(continuity::subtract_serial(transit, received.transit), flow.clock_rate) >
             kMaxJitter;
}

[[gnu::always_inline]] inline void MediaForwarder::record_rtp(const MediaFrame& frame, Leg& leg,
                                                              const packet::RtpHeader& header) const {
  InboundFlow& flow = leg.inbound;
  const bool is_event = header.payload_type != flow.payload_type && !leg.select_audio_type(header.payload_type);
  record_reception(flow.statistics, {to_underlying(header.ssrc), header.timestamp, header.sequence_number},
                   frame.media.size(), arrival_time_us_, flow.clock_rate, is_event);
}

void MediaForwarder::send_to_peer_leg(const MediaFrame& frame) {
  const InboundFlow& flow = frame.leg->inbound;
  if (direct_queue_.is_own_slot(flow.target_slot)) [[likely]] {
    PeerPacket& packet = peer_packets_[peer_packet_count_++];
    packet.received = &frame;
    packet.slot = flow.target_slot;
  } else if (std::uint8_t* const copy =
                 direct_queue_.append_frame(flow, frame.frame, packet::TunnelType::rtp, frame.media)) {
    map_payload_type(*frame.leg, copy);
  }
}

// Gives `rtp`, which `leg` has received, the payload type of the peer leg.
void MediaForwarder::map_payload_type(const Leg& leg, std::uint8_t* rtp) const {
  if (!leg.inbound.maps_payload_types) return;
  packet::RtpHeader header = packet::read_rtp_header(rtp);
  header.payload_type = legs_.map_payload_type(leg, header.payload_type);
  packet::rewrite_rtp_header(rtp, header);
}

// A frame of a direct call is from the DirectQueue: this relay's, or in a switchover the previous active's.
[[gnu::always_inline]] inline bool MediaForwarder::has_expected_source(const MediaFrame& frame,
                                                                       const OutboundFlow& flow) const {
  if (flow.engine != kNoEngine) return frame.source.address == engines_.get_engine(flow.engine).address;
  return frame.source.address == context_.config.media_address || is_from_peer(frame);
}

[[gnu::always_inline]] inline void MediaForwarder::forward_from_remote(const MediaFrame& frame, Leg& leg) {
  InboundFlow& flow = leg.inbound;
  const bool is_rtcp_port = frame.kind == MediaKind::remote_rtcp_port;
  const Endpoint remote = is_rtcp_port ? leg.remote_rtcp : Endpoint{flow.remote_address, flow.remote_port};
  if (frame.source == remote && remote.is_specified()) [[likely]] {
    // Keepalives that are not RTP (RFC 6263) count as activity too.
    flow.has_received = true;
    if (flow.awaits_source) [[unlikely]] {
      legs_.get_source_monitor().confirm_source(leg);
    }
  } else if (is_rtcp_port || !legs_.get_source_monitor().handle_packet(leg, frame.source, frame.media)) {
    return context_.count_drop(DropReason::wrong_source);
  }
  if (flow.confirmed_epoch != context_.role.epoch && !has_confirmed_next_hop_) [[unlikely]] {
    confirm_next_hop(frame, leg);
  }
  if (flow.is_opaque) [[unlikely]] {
    return send_opaque_to_peer_leg(frame, leg);
  }
  if (is_rtcp_port || packet::is_rtcp(frame.media)) [[unlikely]] {
    return forward_rtcp_from_remote(frame, leg);
  }
  const auto rtp = packet::parse_rtp(frame.media);
  if (!rtp) [[unlikely]] {
    return context_.count_drop(DropReason::malformed_media);
  }
  if (flow.is_filtered) [[unlikely]] {
    if (drop_blocked_rtp(frame, leg)) return;
  }
  if (table_.has_overtaken_frames(leg, port::Direction::to_engine) || is_late_from_peer(frame, flow, rtp->header))
      [[unlikely]] {
    if (!is_event_type(leg, port::Direction::to_engine, rtp->header.payload_type))
      return context_.count_drop(DropReason::late_or_duplicate);
  }
  if (leg.is_direct()) {
    record_rtp(frame, leg, rtp->header);
    return send_to_peer_leg(frame);
  }
  const MacAddress* const next_hop = resolve_engine(frame, flow);
  if (next_hop == nullptr) [[unlikely]] {
    // The SBC's path has not lost it. A held frame is counted when it is released.
    if (flow.pin_token == PinToken::none) record_rtp(frame, leg, rtp->header);
    return;
  }
  if (repin_hold_.has_engine(flow.engine)) [[unlikely]] {
    if (repin_hold_.hold_frame(leg, frame.frame)) return;
  }
  record_rtp(frame, leg, rtp->header);
  send_to_engine(frame, flow, *next_hop, packet::TunnelType::rtp, frame.media);
}

[[gnu::always_inline]] inline void MediaForwarder::forward_from_engine(const MediaFrame& frame, Leg& leg) {
  OutboundFlow& flow = leg.outbound;
  if (frame.pin_token != flow.pin_token || flow.pin_token == PinToken::none) [[unlikely]] {
    if (!leg.inbound.is_opaque || frame.pin_token != leg.inbound.pin_token) return forward_from_earlier_pin(frame, leg);
    return has_expected_source(frame, flow) ? send_opaque_to_remote(frame, leg)
                                            : context_.count_drop(DropReason::wrong_source);
  }
  if (!has_expected_source(frame, flow)) [[unlikely]] {
    return context_.count_drop(DropReason::wrong_source);
  }
  if (frame.kind == MediaKind::engine_rtcp || packet::is_rtcp(frame.media)) [[unlikely]] {
    return forward_rtcp_from_engine(frame, leg);
  }
  const auto rtp = packet::parse_rtp(frame.media);
  if (!rtp || flow.remote_port == 0) [[unlikely]] {
    return context_.count_drop(rtp ? DropReason::remote_not_receiving : DropReason::malformed_media);
  }
  const MacAddress* const next_hop = neighbors_.resolve_or_hold(flow.next_hop, frame.frame);
  if (next_hop == nullptr) return;

  packet::RtpHeader header = rtp->header;
  if (!leg.stream.translate_steady_packet(header, rtp->payload.size(), context_.stream_context)) [[unlikely]] {
    return forward_irregular_rtp(frame, leg, *next_hop);
  }
  header.ssrc = flow.ssrc;
  send_rtp_to_remote(frame.media, frame.slot, flow, *next_hop, header);
}

// A steady packet needs no tunnel frame, because nothing holds it.
[[gnu::always_inline]] inline void MediaForwarder::forward_from_peer_leg(const PeerPacket& packet) {
  const MediaFrame& received = *packet.received;
  OutboundFlow& flow = packet.leg->outbound;
  const Neighbor& next_hop = neighbors_.get_neighbor(flow.next_hop);
  if (flow.pin_token == received.leg->inbound.pin_token && flow.pin_token != PinToken::none &&
      flow.engine == kNoEngine && !received.leg->inbound.is_opaque && flow.remote_port != 0 && next_hop.is_resolved)
      [[likely]] {
    auto [header, payload] = *packet::parse_rtp(received.media);
    header.payload_type = legs_.map_payload_type(*received.leg, header.payload_type);
    if (packet.leg->stream.translate_steady_packet(header, payload.size(), context_.stream_context)) [[likely]] {
      header.ssrc = flow.ssrc;
      return send_rtp_to_remote(received.media, packet.slot, flow, next_hop.mac, header);
    }
  }
  forward_as_tunnel_frame(packet);
}

// Handles the packet as if it had come through the DirectQueue.
[[gnu::noinline]] void MediaForwarder::forward_as_tunnel_frame(const PeerPacket& packet) {
  const MediaFrame& received = *packet.received;
  if (is_oversized(received.media, *packet.leg)) return context_.count_drop(DropReason::oversized);
  const InboundFlow& flow = received.leg->inbound;
  std::array<std::uint8_t, DirectQueue::kMaxFrameSize> buffer;
  std::uint8_t* const media =
      direct_queue_.write_frame(buffer.data(), flow, received.frame, packet::TunnelType::rtp, received.media);
  map_payload_type(*received.leg, media);
  forward_from_engine({.frame = {buffer.data(), media + received.media.size()},
                       .media = {media, received.media.size()},
                       .source = {context_.config.media_address},
                       .slot = packet.slot,
                       .kind = MediaKind::engine_rtp,
                       .pin_token = flow.pin_token,
                       .leg = packet.leg},
                      *packet.leg);
}

// Drops all but the end of the digit in progress, which was on its way when the call moved.
[[gnu::noinline]] void MediaForwarder::forward_from_earlier_pin(const MediaFrame& frame, Leg& leg) {
  const auto rtp = packet::parse_rtp(frame.media);
  if (frame.kind != MediaKind::engine_rtp || !rtp || leg.outbound.pin_token == PinToken::none ||
      leg.outbound.remote_port == 0 ||
      !leg.stream.ends_digit_of_earlier_pin(*rtp, frame.pin_token, context_.stream_context)) {
    return context_.count_drop(DropReason::stale_pin);
  }
  const Ipv4Address source = frame.source.address;
  if (source != context_.config.media_address && !engines_.has_address(source))
    return context_.count_drop(DropReason::wrong_source);
  if (const MacAddress* const next_hop = neighbors_.resolve_or_hold(leg.outbound.next_hop, frame.frame))
    forward_irregular_rtp(frame, leg, *next_hop);
}

[[gnu::noinline]] void MediaForwarder::forward_irregular_rtp(const MediaFrame& frame, Leg& leg,
                                                             const MacAddress& next_hop) {
  auto [header, payload] = *packet::parse_rtp(frame.media);
  // Its counters could be too far behind to tell from restarted ones. A late digit is still worth sending.
  const continuity::Context& stream_context = context_.stream_context;
  if (!leg.stream.is_event_type(header.payload_type) &&
      (table_.has_overtaken_frames(leg, port::Direction::to_remote) ||
       (is_from_peer(frame) && leg.stream.precedes_sent_packet(header, stream_context)))) {
    return context_.count_drop(DropReason::late_or_duplicate);
  }
  const Verdict verdict = leg.stream.translate_irregular_packet(
      header, payload, context_.to_stream_time(pool_.get_arrival_time(frame.frame)), stream_context);
  if (leg.stream.has_unsent_proposal()) legs_.queue_proposal(leg);
  if (verdict != Verdict::forward) return reject_rtp(frame, leg, verdict);
  if (!leg.held_frames.is_empty()) legs_.schedule_release(leg, stream_context.now);
  header.ssrc = leg.outbound.ssrc;
  send_rtp_to_remote(frame.media, frame.slot, leg.outbound, next_hop, header);
}

// A blocked packet counts as received, so that the leg's statistics show no loss.
[[gnu::noinline]] bool MediaForwarder::drop_blocked_rtp(const MediaFrame& frame, Leg& leg) {
  const packet::RtpPacket rtp = *packet::parse_rtp(frame.media);
  if (!legs_.get_blocker().is_blocked(frame.slot, rtp, leg.remote_payload_types, context_.now)) return false;
  record_rtp(frame, leg, rtp.header);
  context_.count_drop(DropReason::blocked);
  return true;
}

// A direct packet, RTCP, and the first packet after a takeover or a re-pin read more than the hot line of one leg.
[[gnu::always_inline]] inline void MediaForwarder::prefetch_cold_lines(const MediaFrame& frame) const {
  const Leg* const leg = frame.leg;
  if (leg == nullptr) return;
  table_.prefetch_kernel_copy(*leg);
  if (frame.kind == MediaKind::remote_rtcp_port || frame.kind == MediaKind::engine_rtcp) [[unlikely]] {
    prefetch_bytes(leg, sizeof(Leg));
    prefetch_bytes(&table_.get_meter(*leg), sizeof(continuity::QualityMeter));
  } else if (frame.is_from_engine()) {
    if (!leg->stream.has_fast_path(context_.stream_context)) prefetch_bytes(leg, sizeof(Leg));
  } else {
    if (leg->inbound.payload_type == UINT8_MAX) [[unlikely]] {
      prefetch_bytes(&leg->remote_payload_types, sizeof(PayloadTypeTable));
    }
    const Leg* const peer_leg = leg->is_direct() ? table_.peek_leg(leg->inbound.target_slot) : nullptr;
    if (peer_leg != nullptr) prefetch_line(&peer_leg->outbound);
  }
}

void MediaForwarder::forward_frames(std::span<MediaFrame> frames) {
  arrival_time_us_ = (context_.now - context_.activation_time) / 1us;
  // With a virtual MAC, no neighbor has to learn anything.
  has_confirmed_next_hop_ = context_.config.uses_virtual_mac;
  context_.stream_context.is_overloaded = context_.continuous_frame_count > kMaxContinuousFrameCount;
  const auto locate_leg = [&](MediaFrame& frame) {
    frame.leg = table_.locate_leg(frame.slot);
    if (frame.leg == nullptr) return;
    prefetch_line(frame.is_from_engine() ? static_cast<const void*>(&frame.leg->outbound) : &frame.leg->inbound);
  };
  const auto inspect_leg = [&](const MediaFrame& frame) { prefetch_cold_lines(frame); };
  process_in_stages(frames, locate_leg, inspect_leg, [&](const MediaFrame& frame) {
    if (frame.leg != nullptr) table_.reclaim_leg(*frame.leg);
    if (frame.leg == nullptr || is_oversized(frame.media, *frame.leg)) [[unlikely]] {
      context_.count_drop(frame.leg == nullptr ? DropReason::unknown_leg : DropReason::oversized);
      if (frame.leg == nullptr && !frame.is_from_engine()) legs_.report_orphan_packet(frame.slot, frame.source.address);
    } else if (frame.is_from_engine()) {
      forward_from_engine(frame, *frame.leg);
    } else {
      forward_from_remote(frame, *frame.leg);
    }
  });
  forward_peer_packets();
}

// They follow the group's tunnel frames, among which are the earlier packets that their legs have held.
void MediaForwarder::forward_peer_packets() {
  const auto locate_leg = [&](PeerPacket& packet) {
    packet.leg = table_.locate_leg(packet.slot);
    if (packet.leg != nullptr) prefetch_line(&packet.leg->outbound);
  };
  const auto inspect_leg = [&](const PeerPacket& packet) {
    const Leg* const leg = packet.leg;
    if (leg == nullptr) return;
    table_.prefetch_kernel_copy(*leg);
    if (!leg->stream.has_fast_path(context_.stream_context) && !packet.received->leg->inbound.is_opaque) [[unlikely]] {
      prefetch_bytes(leg, sizeof(Leg));
    }
  };
  const auto packets = std::span(peer_packets_).first(std::exchange(peer_packet_count_, 0));
  process_in_stages(packets, locate_leg, inspect_leg, [&](const PeerPacket& packet) {
    if (packet.leg == nullptr) return context_.count_drop(DropReason::unknown_leg);
    table_.reclaim_leg(*packet.leg);
    forward_from_peer_leg(packet);
  });
}

bool MediaForwarder::is_late_or_duplicate(LegSlot slot, Bytes media) const {
  const Leg* const leg = table_.find_leg(slot);
  const auto rtp = packet::parse_rtp(media);
  return leg != nullptr && rtp && leg->stream.is_late_or_duplicate(rtp->header, context_.stream_context);
}

bool MediaForwarder::is_overtaken_audio(LegSlot slot, port::Direction direction, Bytes media) const {
  const Leg* const leg = table_.find_leg(slot);
  if (leg == nullptr || !table_.has_overtaken_frames(*leg, direction) || packet::is_rtcp(media)) return false;
  const auto rtp = packet::parse_rtp(media);
  return rtp && !is_event_type(*leg, direction, rtp->header.payload_type);
}

// The previous active passes on the frames in its queue, while later ones already arrive directly.
bool MediaForwarder::is_from_peer(const MediaFrame& frame) const {
  return link_monitor_.is_peer_mac(packet::parse_ethernet(frame.frame)->header.source);
}

void MediaForwarder::forward_rtcp_from_remote(const MediaFrame& frame, Leg& leg) {
  const auto compound = packet::parse_rtcp(frame.media);
  if (!compound) return context_.count_drop(DropReason::malformed_media);
  table_.get_meter(leg).record_received_rtcp(*compound, frame.media.size(), leg.outbound.ssrc,
                                             leg.stream.find_output(context_.stream_context),
                                             context_.get_group_time());
  leg.has_new_quality = true;
  const MacAddress* const next_hop = leg.is_direct() ? nullptr : resolve_engine(frame, leg.inbound);
  if (next_hop == nullptr && !leg.is_direct()) return;
  std::array<std::uint8_t, kMaxUdpPayloadSize> buffer;
  const std::size_t size = leg.rtcp_translator.translate_to_engine(
      *compound, leg.outbound.ssrc, leg.stream.find_source(context_.stream_context), buffer.data());
  if (size == 0) return context_.count_drop(DropReason::untranslatable_rtcp);
  const Bytes media{buffer.data(), size};
  if (next_hop != nullptr) return send_to_engine(frame, leg.inbound, *next_hop, packet::TunnelType::rtcp, media);
  direct_queue_.append_frame(leg.inbound, frame.frame, packet::TunnelType::rtcp, media);
}

void MediaForwarder::forward_rtcp_from_engine(const MediaFrame& frame, Leg& leg) {
  if (!leg.remote_rtcp.is_specified() || leg.inbound.awaits_source)
    return context_.count_drop(DropReason::remote_not_receiving);
  const auto compound = packet::parse_rtcp(frame.media);
  if (!compound) return context_.count_drop(DropReason::malformed_media);
  const MacAddress* const next_hop = neighbors_.resolve_or_hold(leg.rtcp_next_hop, frame.frame);
  if (next_hop == nullptr) return;
  std::array<std::uint8_t, kMaxUdpPayloadSize> buffer;
  const std::size_t size = leg.rtcp_translator.translate_to_remote(
      *compound, leg.outbound.ssrc, leg.stream.find_source(context_.stream_context), buffer.data());
  if (size == 0) return context_.count_drop(DropReason::untranslatable_rtcp);
  table_.get_meter(leg).record_sent_rtcp({buffer.data(), size}, context_.get_group_time());
  send_to_rtcp_endpoint(leg, *next_hop, {buffer.data(), size});
}

void MediaForwarder::send_to_rtcp_endpoint(const Leg& leg, const MacAddress& next_hop, Bytes payload) {
  Endpoint local = context_.config.endpoint_space.get_endpoint(*leg.slot);
  if (!leg.rtcp_mux) ++local.port;
  WorkerContext::add_count(context_.channel.counters.to_remote_packet_count);
  transmitter_.send_udp(Fencing::required, next_hop, local, leg.remote_rtcp, payload.size(),
                        [&](std::uint8_t* output) { std::ranges::copy(payload, output); });
}

// Ends the unicast announcements of the leg's virtual IP to its next hop, unless another relay forwarded the frame.
void MediaForwarder::confirm_next_hop(const MediaFrame& frame, Leg& leg) {
  const packet::EthernetHeader ethernet = packet::parse_ethernet(frame.frame)->header;
  if (ethernet.destination != context_.mac || link_monitor_.is_peer_mac(ethernet.source)) return;
  has_confirmed_next_hop_ = true;
  leg.inbound.confirmed_epoch = context_.role.epoch;
  legs_.get_address_use(leg).confirmed_epoch = context_.role.epoch;
}

void MediaForwarder::reject_rtp(const MediaFrame& frame, Leg& leg, Verdict verdict) {
  switch (verdict) {
    case Verdict::wait:
      legs_.schedule_release(leg, leg.stream.get_retry_time(context_.stream_context.now));
      [[fallthrough]];
    case Verdict::hold:
      return pool_.hold_rtp_frame(leg.held_frames, frame.frame, frame.media, kMaxHeldFramesPerLeg);
    case Verdict::late_or_duplicate:
      return context_.count_drop(DropReason::late_or_duplicate);
    case Verdict::stale_audio:
      return context_.count_drop(DropReason::queued_during_stall);
    case Verdict::unconfirmed_source:
      return context_.count_drop(DropReason::unconfirmed_source);
    case Verdict::repeated_digit:
      return context_.count_drop(DropReason::repeated_digit);
    default:
      return context_.count_drop(DropReason::malformed_media);
  }
}

}  // namespace pomona::dataplane
