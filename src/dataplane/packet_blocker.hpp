#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/dataplane_messages.hpp"
#include "control/packet_filter.hpp"
#include "packet/rtp.hpp"

namespace pomona::dataplane {

// Applies SetLeg::filter to one worker's legs. Few legs have one, so this state is not in Leg.
//
// A digit that has begun during a block stays blocked after it, because each of its packets names its key. So does a
// later packet of redundant audio that repeats it, or blocked audio.
class PacketBlocker {
 public:
  // Returns whether the leg's packets must be passed to is_blocked, which is so from its first filter on.
  bool set_filter(const SetLeg& command, TimePoint now);
  void remove_leg(LegSlot slot) { legs_.erase(slot); }

  // Returns whether is_blocked can be true for a packet of `audio_type`.
  bool may_block(LegSlot slot, std::uint8_t audio_type) const;
  bool is_blocked(LegSlot slot, const packet::RtpPacket& rtp, const PayloadTypeTable& payload_types, TimePoint now);

 private:
  struct BlockedDigit {
    Ssrc ssrc{};
    std::uint32_t timestamp = 0;
    // Both are of its latest packet.
    packet::TelephoneEvent event;
    TimePoint time;

    // Returns whether `next`, which has `header`, is of this segment of the digit or starts the next one (RFC
    // 4733, 2.5.1.3).
    bool is_continued_by(const packet::RtpHeader& header, const packet::TelephoneEvent& next,
                         std::uint32_t clock_rate) const;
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
