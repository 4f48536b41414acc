// A bridged call carries each leg's own stream to the other leg, directly or through an engine that only forwards. The
// tag of a packet names the leg that is to receive it. In any other call, the engine generates the streams.
#pragma once

#include "packet/rtcp.hpp"
#include "proto/call.pb.h"
#include "tests/simulation/tagged_stream.hpp"

namespace pomona::simulation {

// A leg with wideband formats sends Opus under the first number and receives it under the second, and events the other
// way around.
inline constexpr std::uint8_t kSentOpusPayloadType = 110;
inline constexpr std::uint8_t kReceivedOpusPayloadType = 96;

inline bool is_bridged(const proto::Call& call) {
  return call.service().type() == proto::Service::TYPE_BRIDGE && !call.requires_engine();
}

// Converts between the payload types that one leg sends and those that the other receives, in either direction.
inline Packet renumber_payload_type(Bytes bytes) {
  Packet packet(bytes.begin(), bytes.end());
  const std::uint8_t payload_type = packet[1] & 0x7f;
  if (!packet::is_rtcp(packet) && (payload_type == kSentOpusPayloadType || payload_type == kReceivedOpusPayloadType)) {
    packet[1] ^= kSentOpusPayloadType ^ kReceivedOpusPayloadType;
  }
  return packet;
}

}  // namespace pomona::simulation
