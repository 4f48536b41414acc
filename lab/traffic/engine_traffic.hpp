// The engine side of load calls: generates and checks their streams. One thread uses it. All times are lab times.
#pragma once

#include <functional>
#include <memory>

#include "lab/traffic/leg_table.hpp"
#include "packet/tunnel.hpp"

namespace pomona::lab {

struct LoadSession {
  std::array<LegRecord*, kMaxLegCount> legs{};
  std::uint8_t leg_count = 0;
};

class EngineTraffic {
 public:
  // Returns the buffer for an RTP or RTCP packet of `size` bytes, to be sent under `header` with the epoch filled in,
  // or nullptr if there is no route to the group yet. The session may already be closed (late media).
  using PacketAllocator = std::function<std::uint8_t*(const packet::TunnelHeader& header, std::size_t size)>;

  EngineTraffic(std::uint32_t engine_index, std::uint64_t seed, RecordStore& store, PacketAllocator allocate_packet);
  ~EngineTraffic();

  // `slots` has one entry per leg. The first packets are due at once. Call it once per pin token, not for updates.
  LoadSession open_session(const CallProfile& profile, GroupId group, PinToken pin_token,
                           std::span<const LegSlot> slots, TimePoint now);
  void close_session(const LoadSession& session, TimePoint now);

  // Optional. Call it several packets ahead of receive_packet.
  static void prefetch_leg(const LoadSession& session, std::uint8_t leg_index) {
    if (leg_index < session.leg_count) LegTable::prefetch_checker(*session.legs[leg_index]);
  }
  void receive_packet(const LoadSession& session, const packet::TunnelPacket& packet, TimePoint now);
  // For a packet whose pin token names no session. It is harmless if it only raced with its session's start or end.
  void receive_unmatched_packet(const packet::TunnelPacket& packet, TimePoint now);

  // Generates the packets that are due and returns when the next ones are, which is at most 100 ms ahead. It stops
  // after about a thousand packets and then returns `now`, so that reception is not starved.
  TimePoint send_due_packets(TimePoint now);

 private:
  std::unique_ptr<LegTable> legs_;
  // The highest epoch received, by group.
  std::vector<Epoch> epochs_;
};

}  // namespace pomona::lab
