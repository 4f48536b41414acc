// The interface between this library and the engine that links it. Every call is made on the media thread.
#pragma once

#include <array>
#include <span>

#include "common/bytes.hpp"
#include "common/time.hpp"
#include "packet/tunnel.hpp"
#include "packet/udp.hpp"
#include "proto/call.pb.h"

namespace pomona::engine {

// The largest RTP or RTCP packet that fits in a tunnel packet of 1,500 bytes.
inline constexpr std::size_t kMaxMediaPacketSize =
    1500 - packet::kIpv4HeaderSize - packet::kUdpHeaderSize - packet::kTunnelHeaderSize;

// Less than the peak number of sessions, so it can index an array. It is reused after stop_session.
using SessionIndex = std::uint32_t;

struct SessionDescription {
  GroupId group{};
  PinToken pin_token{};
  // Has 1 to kMaxLegCount legs.
  proto::Call call;
  std::array<LegSlot, kMaxLegCount> leg_slots{};
  // When the call's service started, on the local clock. It lies in the past after a re-pin.
  TimePoint start_time;
};

struct MediaPacket {
  // An RTP or RTCP packet, not yet validated.
  Bytes bytes;
  SessionIndex session = 0;
  // The epoch of the relay that forwarded it.
  Epoch epoch{};
  // Less than the session's leg count.
  std::uint8_t leg_index = 0;
  packet::TunnelType type = packet::TunnelType::rtp;
};

class MediaOutput {
 public:
  virtual ~MediaOutput() = default;

  // Queues a packet of `size` bytes toward the SBC and returns its buffer, which must be filled before the next call.
  // Returns nullptr if the packet is dropped: no active relay is known, or `size` exceeds kMaxMediaPacketSize.
  virtual std::uint8_t* allocate_packet(SessionIndex session, std::uint8_t leg_index, packet::TunnelType type,
                                        std::size_t size) = 0;

  void send_packet(SessionIndex session, std::uint8_t leg_index, packet::TunnelType type, Bytes bytes) {
    if (std::uint8_t* buffer = allocate_packet(session, leg_index, type, bytes.size())) {
      std::ranges::copy(bytes, buffer);
    }
  }
};

// No function may block: the same thread answers the relays' health probes.
class Application {
 public:
  virtual ~Application() = default;

  virtual void start_session(SessionIndex session, const SessionDescription& description, TimePoint now) = 0;
  virtual void update_session(SessionIndex session, const SessionDescription& description, TimePoint now) = 0;
  virtual void stop_session(SessionIndex session, TimePoint now) = 0;

  virtual void handle_packets(std::span<const MediaPacket> packets, TimePoint now, MediaOutput& output) = 0;
  // Called at least once per tick interval.
  virtual void handle_tick(TimePoint now, MediaOutput& output) = 0;

  // While this is false the library reports no progress, so the relays re-pin the engine's calls.
  virtual bool is_healthy(TimePoint now) const = 0;
};

}  // namespace pomona::engine
