#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/dataplane_messages.hpp"
#include "control/packet_filter.hpp"
#include "packet/rtp.hpp"

namespace pomona::dataplane {

// Applies SetLeg::filter to one worker's legs. Few legs have one, so this state is not in Leg.
//
// A digit that has begun during a block stays blocked after it, because each of its packets names its key.
class PacketBlocker {
 public:
  // Returns whether the leg's packets must be passed to is_blocked, which is so from its first filter on.
  bool set_filter(const SetLeg& command, TimePoint now);
  void remove_leg(LegSlot slot) { legs_.erase(slot); }

  // Returns whether is_blocked can be true for a packet of `audio_type`.
  bool may_block(LegSlot slot, std::uint8_t audio_type) const;
  // `payload_class` is that of the packet's payload type.
  bool is_blocked(LegSlot slot, const packet::RtpPacket& rtp, PayloadClass payload_class, TimePoint now);

 private:
  struct BlockedDigit {
    Ssrc ssrc{};
    std::uint32_t timestamp = 0;
    std::uint8_t code = 0;
    // Of its latest packet.
    TimePoint time;
  };

  struct Entry {
    std::shared_ptr<const PacketFilter> filter;
    // That which `filter` has replaced, and when.
    std::shared_ptr<const PacketFilter> previous_filter;
    TimePoint change_time;
    std::optional<BlockedDigit> digit;
  };

  absl::flat_hash_map<LegSlot, Entry> legs_;
};

}  // namespace pomona::dataplane
