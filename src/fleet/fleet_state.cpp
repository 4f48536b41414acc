#include "fleet/fleet_state.hpp"

#include <algorithm>
#include <set>

#include "common/keyed_hash.hpp"

namespace pomona::fleet {
namespace {

using Range = proto::FleetState::Range;

// At least one of `members` is not gone.
GroupId find_successor(const Members& members, GroupId group) {
  auto member = members.find(group);
  if (member == members.end()) return group;
  while (rules::is_gone(member->second)) {
    if (++member == members.end()) member = members.begin();
  }
  return member->first;
}

bool is_open(const proto::FleetState& fleet, std::uint32_t address) {
  const auto next = std::ranges::upper_bound(fleet.ranges(), address, {}, &Range::first_address);
  return next != fleet.ranges().begin() && std::prev(next)->is_open();
}

// Returns -1 if `range` has no home.
std::int64_t get_home(const Range& range) { return range.has_home_group() ? std::int64_t{range.home_group()} : -1; }

}  // namespace

proto::FleetState build_fleet_state(GroupId group, const Members& members, std::span<const GroupPrefix> prefixes,
                                    const proto::FleetState& previous) {
  proto::FleetState fleet;
  fleet.set_group(to_underlying(group));
  for (const auto& [id, member] : members) *fleet.add_members() = member;

  std::set<std::uint32_t> boundaries{0};
  for (const Range& range : previous.ranges()) boundaries.insert(range.first_address());
  for (const auto& [prefix, owner] : prefixes) {
    const auto host_mask = static_cast<std::uint32_t>(std::uint64_t{UINT32_MAX} >> prefix.length);
    // The end of the address space wraps to 0.
    boundaries.insert({to_underlying(prefix.address) & ~host_mask, (to_underlying(prefix.address) | host_mask) + 1});
  }
  for (const std::uint32_t address : boundaries) {
    Range range;
    range.set_first_address(address);
    if (const std::optional<GroupId> owner = find_owner_group(prefixes, Ipv4Address{address})) {
      range.set_home_group(to_underlying(find_successor(members, *owner)));
    }
    range.set_is_open(get_home(range) == fleet.group() && is_open(previous, address));
    const Range* last = fleet.ranges().empty() ? nullptr : &*fleet.ranges().rbegin();
    if (last == nullptr || get_home(*last) != get_home(range) || last->is_open() != range.is_open()) {
      *fleet.add_ranges() = std::move(range);
    }
  }
  return fleet;
}

Ipv4Address get_last_address(const proto::FleetState& fleet, int range_index) {
  return Ipv4Address{range_index + 1 < fleet.ranges_size() ? fleet.ranges(range_index + 1).first_address() - 1
                                                           : UINT32_MAX};
}

void open_own_ranges(proto::FleetState& fleet) {
  for (Range& range : *fleet.mutable_ranges()) range.set_is_open(get_home(range) == fleet.group());
}

std::uint64_t compute_digest(const proto::FleetState& fleet) {
  static const KeyedHash kHash("", "fleet state");
  std::string text;
  for (const auto& member : fleet.members()) text += fmt::format("{}:{} ", member.group(), member.generation());
  for (std::int64_t previous_home = -1; const Range& range : fleet.ranges()) {
    if (std::exchange(previous_home, get_home(range)) == get_home(range)) continue;
    text += fmt::format("{}={} ", range.first_address(), get_home(range));
  }
  return kHash.compute_tag(to_bytes(text));
}

}  // namespace pomona::fleet
