// The replicated state of the claims between groups (docs/design/claims.md).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "rules/rule.hpp"

namespace pomona::rules {

// Increases within a group. 0 stands for a leg from before the group exchanged claims.
using ClaimNumber = std::uint64_t;

struct Claim {
  GroupId group{};
  ClaimNumber number = 0;

  // A claim stands for its group's earlier claims of the same endpoint too.
  bool covers(const Claim& other) const { return group == other.group && number >= other.number; }
  bool operator==(const Claim&) const = default;
};

constexpr std::uint64_t pack_endpoint(Endpoint endpoint) {
  return std::uint64_t{to_underlying(endpoint.address)} << 16 | endpoint.port;
}
constexpr Endpoint unpack_endpoint(std::uint64_t value) {
  return {static_cast<Ipv4Address>(value >> 16), static_cast<std::uint16_t>(value)};
}

inline bool is_gone(const proto::FleetState::Member& member) { return member.generation() % 2 == 1; }

// Has an entry for each claim that this group has been granted, and for each that it has granted as the home. An
// endpoint has at most one exclusive claim, and one shared claim per group. Only that group can have both kinds.
class ClaimTable {
 public:
  using Shard = absl::flat_hash_map<std::uint64_t, Claim>;

  struct Home {
    GroupId group{};
    // Only for this group: it knows all claims of the address.
    bool is_open = false;
  };

  const proto::FleetState& get_fleet() const { return fleet_; }
  GroupId get_own_group() const { return static_cast<GroupId>(fleet_.group()); }
  bool has_other_groups() const { return fleet_.members_size() > 1; }
  const proto::FleetState::Member* find_member(GroupId group) const;
  // Returns nothing unless the endpoints of `address` need claims.
  std::optional<Home> find_home(Ipv4Address address) const;

  // Returns the endpoints of `leg` that need a claim if they have a home.
  LegEndpoints list_claimed_endpoints(const Leg& leg) const {
    return leg.shares_endpoint && !fleet_.has_shared_claims() ? LegEndpoints{} : leg.list_held_endpoints();
  }

  std::optional<Claim> find_claim(Endpoint endpoint, GroupId group, bool is_shared) const;
  std::optional<ClaimNumber> find_own_number(Endpoint endpoint, bool is_shared) const;
  // Returns another group's claim that rules out such a claim of `group`.
  std::optional<Claim> find_conflict(Endpoint endpoint, GroupId group, bool is_shared) const;
  std::size_t get_claim_count() const { return claim_count_; }
  // Returns the present entries. The table copies a shard before it changes one that is shared.
  std::vector<std::shared_ptr<const Shard>> share_shards() const { return {shards_.begin(), shards_.end()}; }

  void set_claim(const proto::SetClaim& command);
  // Also erases the claims of the groups that have left, and other groups' claims of addresses that have moved away.
  void set_fleet(const proto::FleetState& fleet);
  void erase_own_claims();

 private:
  struct Range {
    Ipv4Address first_address{};
    std::optional<Home> home;
  };

  std::optional<Claim> find_entry(std::uint64_t key, bool is_shared) const;
  Shard& modify_shard(std::size_t index);
  template <typename Predicate>
  void erase_claims(Predicate is_obsolete);

  proto::FleetState fleet_;
  // Empty without other groups.
  std::vector<Range> ranges_;
  // Empty until the first claim. The second half has the shared claims, whose keys include the group.
  std::vector<std::shared_ptr<Shard>> shards_;
  std::size_t claim_count_ = 0;
  std::size_t shared_claim_count_ = 0;
};

void encode_claim(Endpoint endpoint, Claim claim, bool is_shared, proto::SetClaim& command);

// Removes shards until they have had `min_count` claims. Returns a serialized CommandBatch that sets those claims.
std::string extract_claims(std::vector<std::shared_ptr<const ClaimTable::Shard>>& shards, std::size_t min_count);

}  // namespace pomona::rules
