#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "agent/route.h"
#include "common/time.hpp"
#include "packet/tunnel.hpp"

namespace pomona::agent {

// A session's newest few packets from the relay that wait for its call to be ready, or for an earlier packet.
class InputQueue {
 public:
  static constexpr Duration kMaxReorderingDelay = 30ms;

  void add_packet(const packet::TunnelPacket& tunnel, TimePoint now);
  // Translates the packets that need not wait any longer, and passes them to `send_packet` in sequence.
  void release_packets(Route& route, TimePoint now,
                       const std::function<void(std::size_t party_index, Bytes)>& send_packet);
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    packet::TunnelHeader header;
    std::vector<std::uint8_t> payload;
    TimePoint arrival_time;
    std::uint32_t ssrc = 0;
    std::uint16_t sequence_number = 0;
    // The highest sequence number of its source when the packet was first found to be behind it.
    std::optional<std::uint16_t> overtaking_number;

    bool has_same_source(const Entry& other) const {
      return header.leg_index == other.header.leg_index && ssrc == other.ssrc;
    }
  };

  // Decides about an entry that is out of sequence. For kInputForward, it has made that or an earlier entry the next.
  InputAction resolve_wait(Entry& entry, PartyRoute& party, TimePoint now) const;
  bool starts_sequence(const Entry& entry) const;

  std::vector<Entry> entries_;
};

}  // namespace pomona::agent
