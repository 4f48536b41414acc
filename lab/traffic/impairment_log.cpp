#include "lab/traffic/impairment_log.hpp"

#include "lab/traffic/records.hpp"
#include "packet/rtcp.hpp"
#include "packet/rtp.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"

namespace pomona::lab {

void record_impaired_frame(RecordWriter& writer, Bytes frame, ImpairmentEffect effect, TimePoint now) {
  const auto udp = packet::parse_udp_frame(frame);
  if (!udp) return;
  // The version fields of the tunnel header and of RTP never coincide.
  const auto tunnel = packet::parse_tunnel(udp->payload);
  if (tunnel ? tunnel->header.type != packet::TunnelType::rtp : packet::is_rtcp(udp->payload)) return;
  const Bytes bytes = tunnel ? tunnel->payload : udp->payload;
  const auto rtp = packet::parse_rtp(bytes);
  if (!rtp) return;
  const bool is_audio = has_payload_tag(bytes, *rtp);
  writer.append_record(ImpairmentRecord{.time = now,
                                        .tag = is_audio ? read_packet_tag(bytes, *rtp, now) : PayloadTag{},
                                        .ssrc = rtp->header.ssrc,
                                        .sequence_number = rtp->header.sequence_number,
                                        .effect = effect,
                                        .is_audio = is_audio,
                                        .is_tunneled = tunnel.has_value()});
}

}  // namespace pomona::lab
