// Derives the replicated FleetState from the configuration.
#pragma once

#include <map>

#include "common/group_prefix.hpp"
#include "rules/claim_table.hpp"

namespace pomona::fleet {

using Members = std::map<GroupId, proto::FleetState::Member>;

// Returns a state that is not synchronized. The prefixes of a group that is gone belong to the next member, in cyclic
// order. An address is open if `group` is its home, and it is open in `previous`.
proto::FleetState build_fleet_state(GroupId group, const Members& members, std::span<const GroupPrefix> prefixes,
                                    const proto::FleetState& previous);

Ipv4Address get_last_address(const proto::FleetState& fleet, int range_index);
void open_own_ranges(proto::FleetState& fleet);

// The result is equal in two groups if they have the same members, generations and homes.
std::uint64_t compute_digest(const proto::FleetState& fleet);

}  // namespace pomona::fleet
