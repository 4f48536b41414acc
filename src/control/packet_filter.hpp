#pragma once

#include <bitset>

namespace pomona::dataplane {

// Which RTP from a leg's SBC is blocked, by payload type.
struct PacketFilter {
  std::bitset<128> blocked_types;
  // Those of RFC 2198. Such a packet is also blocked if the type of any of its blocks is.
  std::bitset<128> redundancy_types;
};

}  // namespace pomona::dataplane
