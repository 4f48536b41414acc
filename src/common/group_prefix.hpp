#pragma once

#include <optional>
#include <span>

#include "common/address.hpp"

namespace pomona {

// SBC media addresses of one group.
struct GroupPrefix {
  Ipv4Prefix prefix;
  GroupId group{};

  bool operator==(const GroupPrefix&) const = default;
};

// Returns the group of the longest prefix that contains `address`.
inline std::optional<GroupId> find_owner_group(std::span<const GroupPrefix> prefixes, Ipv4Address address) {
  const GroupPrefix* best = nullptr;
  for (const GroupPrefix& entry : prefixes) {
    if (entry.prefix.contains(address) && (best == nullptr || entry.prefix.length > best->prefix.length)) best = &entry;
  }
  if (best == nullptr) return std::nullopt;
  return best->group;
}

}  // namespace pomona
