// The part of MediaForwarder for opaque streams. It changes no byte of a datagram, so a takeover needs no state.
#include "dataplane/media_forwarder.hpp"

namespace pomona::dataplane {
namespace {

// The header of SRTP is not encrypted, so its loss can be counted. Jitter cannot, without a clock rate.
void count_datagram(continuity::ReceptionStatistics& statistics, Bytes datagram) {
  if (const auto rtp = packet::parse_rtp(datagram)) {
    const packet::RtpHeader& header = rtp->header;
    return record_reception(statistics, {to_underlying(header.ssrc), header.timestamp, header.sequence_number},
                            datagram.size(), 0, 0, /*is_event=*/true);
  }
  statistics.has_source = false;
  ++statistics.packet_count;
  statistics.byte_count += datagram.size();
}

}  // namespace

void MediaForwarder::send_opaque_to_peer_leg(const MediaFrame& frame, Leg& leg) {
  const bool is_rtcp = frame.kind == MediaKind::remote_rtcp_port || (leg.rtcp_mux && packet::is_rtcp(frame.media));
  if (is_rtcp) {
    direct_queue_.append_frame(leg.inbound, frame.frame, packet::TunnelType::rtcp, frame.media);
  } else {
    count_datagram(leg.inbound.statistics, frame.media);
    send_to_peer_leg(frame);
  }
}

void MediaForwarder::send_opaque_to_remote(const MediaFrame& frame, Leg& leg) {
  OutboundFlow& flow = leg.outbound;
  const bool is_rtcp = frame.kind == MediaKind::engine_rtcp;
  if (is_rtcp ? !leg.remote_rtcp.is_specified() || leg.inbound.awaits_source : flow.remote_port == 0)
    return context_.count_drop(DropReason::remote_not_receiving);
  const MacAddress* const next_hop =
      neighbors_.resolve_or_hold(is_rtcp ? leg.rtcp_next_hop : flow.next_hop, frame.frame);
  if (next_hop == nullptr) return;
  if (is_rtcp) return send_to_rtcp_endpoint(leg, *next_hop, frame.media);
  ++flow.sent_packet_count;
  WorkerContext::add_count(context_.channel.counters.to_remote_packet_count);
  transmitter_.send_udp(Fencing::required, *next_hop, context_.config.endpoint_space.get_endpoint(frame.slot),
                        {flow.remote_address, flow.remote_port}, frame.media.size(),
                        [&](std::uint8_t* output) { std::ranges::copy(frame.media, output); });
}

}  // namespace pomona::dataplane
