#pragma once

#include <string>
#include <vector>

#include "common/address.hpp"

namespace pomona::control {

// What one SBC may ask of this group. A call belongs to the SBC with the longest prefix that contains the remote
// address of its first leg.
struct SbcLimit {
  std::string name;
  std::vector<Ipv4Prefix> prefixes;
  // 0: no limit.
  std::uint32_t max_call_count = 0;
  std::uint32_t max_setups_per_s = 0;

  bool operator==(const SbcLimit&) const = default;
};

}  // namespace pomona::control
