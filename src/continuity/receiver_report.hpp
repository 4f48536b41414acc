// What an SBC has reported in RTCP about the stream that it receives (RFC 3550 section 6.4.1).
#pragma once

#include "continuity/stream.hpp"
#include "packet/rtcp.hpp"

namespace pomona::continuity {

struct ReceiverReport {
  // From the stream's first packet to the highest one that the SBC had received, or should have if it has stopped
  // receiving. 0 if there is no report.
  std::uint32_t expected_packet_count = 0;
  // At most expected_packet_count.
  std::uint32_t lost_packet_count = 0;
  float jitter_ms = 0;

  bool operator==(const ReceiverReport&) const = default;
};

// Replaces `report` if `compound` has a block about `ssrc`, the leg's, that names a packet of `output`. Returns
// that block, or else no bytes.
Bytes update_receiver_report(ReceiverReport& report, const packet::RtcpCompound& compound, Ssrc ssrc,
                             const OutputView& output);

}  // namespace pomona::continuity
