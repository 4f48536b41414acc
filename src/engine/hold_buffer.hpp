#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "common/time.hpp"
#include "packet/tunnel.hpp"

namespace pomona::engine {

// Holds one group's packets whose pin token has no session. The relay's data plane starts to forward under a new pin
// while the session is still on the control connection, so these packets are usually just early.
class HoldBuffer {
 public:
  // Older audio would miss the receiver's jitter buffer.
  static constexpr Duration kHoldTime = 200ms;
  static constexpr std::size_t kMaxPacketCount = 32768;
  static constexpr std::size_t kMaxPacketCountPerToken = 64;

  struct Packet {
    packet::TunnelHeader header;
    std::vector<std::uint8_t> bytes;
  };

  // Returns false if `packet` is dropped: its session was recently deleted, or a limit is reached.
  bool hold_packet(const packet::TunnelPacket& packet, TimePoint now);
  // Removes and returns the packets of `pin_token`, in arrival order.
  std::vector<Packet> take_packets(PinToken pin_token);
  // Drops the packets of `pin_token` for the next kHoldTime, so that late packets do not displace early ones.
  void mark_deleted(PinToken pin_token, TimePoint now);
  // Returns the number of packets dropped.
  std::size_t expire_packets(TimePoint now);

 private:
  struct Entry {
    std::vector<Packet> packets;
    TimePoint expiry_time;
    bool is_deleted = false;
  };

  Entry& get_entry(PinToken pin_token, TimePoint now);

  absl::flat_hash_map<PinToken, Entry> entries_;
  std::deque<std::pair<TimePoint, PinToken>> expiry_queue_;
  std::size_t packet_count_ = 0;
};

}  // namespace pomona::engine
