#include "rules/claim_table.hpp"

#include <algorithm>

namespace pomona::rules {
namespace {

// With a million entries, copying or resizing one shard takes some microseconds.
constexpr int kShardBitCount = 10;
// For each of the two kinds of claim.
constexpr std::size_t kShardCount = 1U << kShardBitCount;

// unpack_endpoint ignores the group.
std::uint64_t make_key(std::uint64_t packed_endpoint, GroupId group, bool is_shared) {
  return is_shared ? std::uint64_t{to_underlying(group)} << 48 | packed_endpoint : packed_endpoint;
}

// It is the same in every process, so that equal tables give snapshots with equal chunk sizes.
std::size_t get_shard_index(std::uint64_t key, bool is_shared) {
  return ((key >> 1) * 0x9e3779b97f4a7c15 >> (64 - kShardBitCount)) + (is_shared ? kShardCount : 0);
}

}  // namespace

const proto::FleetState::Member* ClaimTable::find_member(GroupId group) const {
  const auto member =
      std::ranges::lower_bound(fleet_.members(), to_underlying(group), {}, &proto::FleetState::Member::group);
  return member != fleet_.members().end() && member->group() == to_underlying(group) ? &*member : nullptr;
}

std::optional<ClaimTable::Home> ClaimTable::find_home(Ipv4Address address) const {
  const auto next = std::ranges::upper_bound(ranges_, address, {}, &Range::first_address);
  return next != ranges_.begin() ? std::prev(next)->home : std::nullopt;
}

std::optional<Claim> ClaimTable::find_entry(std::uint64_t key, bool is_shared) const {
  if ((is_shared ? shared_claim_count_ : claim_count_) == 0) return std::nullopt;
  const Shard& shard = *shards_[get_shard_index(key, is_shared)];
  const auto entry = shard.find(key);
  return entry != shard.end() ? std::optional(entry->second) : std::nullopt;
}

std::optional<Claim> ClaimTable::find_claim(Endpoint endpoint, GroupId group, bool is_shared) const {
  const std::optional<Claim> claim = find_entry(make_key(pack_endpoint(endpoint), group, is_shared), is_shared);
  return claim && claim->group == group ? claim : std::nullopt;
}

std::optional<ClaimNumber> ClaimTable::find_own_number(Endpoint endpoint, bool is_shared) const {
  const std::optional<Claim> claim = find_claim(endpoint, get_own_group(), is_shared);
  return claim ? std::optional(claim->number) : std::nullopt;
}

std::optional<Claim> ClaimTable::find_conflict(Endpoint endpoint, GroupId group, bool is_shared) const {
  const std::optional<Claim> exclusive_claim = find_entry(pack_endpoint(endpoint), /*is_shared=*/false);
  if (exclusive_claim && exclusive_claim->group != group) return exclusive_claim;
  if (is_shared || shared_claim_count_ == 0) return std::nullopt;
  for (const proto::FleetState::Member& member : fleet_.members()) {
    const std::optional<Claim> claim = find_claim(endpoint, static_cast<GroupId>(member.group()), /*is_shared=*/true);
    if (claim && claim->group != group) return claim;
  }
  return std::nullopt;
}

void ClaimTable::set_claim(const proto::SetClaim& command) {
  if (shards_.empty()) shards_.resize(2 * kShardCount, std::make_shared<Shard>());
  const Claim claim{static_cast<GroupId>(command.group()), command.number()};
  const std::uint64_t key = make_key(command.endpoint(), claim.group, command.is_shared());
  Shard& shard = modify_shard(get_shard_index(key, command.is_shared()));
  const std::size_t previous_size = shard.size();
  if (claim.number == 0) {
    shard.erase(key);
  } else {
    shard.insert_or_assign(key, claim);
  }
  claim_count_ += shard.size() - previous_size;
  if (command.is_shared()) shared_claim_count_ += shard.size() - previous_size;
}

void ClaimTable::set_fleet(const proto::FleetState& fleet) {
  fleet_ = fleet;
  ranges_.clear();
  if (!has_other_groups()) return erase_claims([](Endpoint, const Claim&) { return true; });
  for (const proto::FleetState::Range& range : fleet.ranges()) {
    const auto group = static_cast<GroupId>(range.home_group());
    const bool has_home = range.has_home_group() && find_member(group) != nullptr;
    ranges_.push_back(
        {Ipv4Address{range.first_address()}, has_home ? std::optional(Home{group, range.is_open()}) : std::nullopt});
  }
  erase_claims([&](Endpoint endpoint, const Claim& claim) {
    if (claim.group == get_own_group()) return false;
    const std::optional<Home> home = find_home(endpoint.address);
    const proto::FleetState::Member* member = find_member(claim.group);
    return !home || home->group != get_own_group() || member == nullptr || is_gone(*member);
  });
}

void ClaimTable::erase_own_claims() {
  erase_claims([&](Endpoint, const Claim& claim) { return claim.group == get_own_group(); });
}

ClaimTable::Shard& ClaimTable::modify_shard(std::size_t index) {
  std::shared_ptr<Shard>& shard = shards_[index];
  if (shard.use_count() > 1) shard = std::make_shared<Shard>(*shard);
  return *shard;
}

template <typename Predicate>
void ClaimTable::erase_claims(Predicate is_obsolete) {
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index]->empty()) continue;
    const std::size_t count = absl::erase_if(modify_shard(index), [&](const auto& entry) {
      return is_obsolete(unpack_endpoint(entry.first), entry.second);
    });
    claim_count_ -= count;
    if (index >= kShardCount) shared_claim_count_ -= count;
  }
}

void encode_claim(Endpoint endpoint, Claim claim, bool is_shared, proto::SetClaim& command) {
  command.set_endpoint(pack_endpoint(endpoint));
  command.set_group(to_underlying(claim.group));
  command.set_number(claim.number);
  command.set_is_shared(is_shared);
}

std::string extract_claims(std::vector<std::shared_ptr<const ClaimTable::Shard>>& shards, std::size_t min_count) {
  std::string chunk;
  proto::CommandBatch batch;
  for (std::size_t count = 0; count < min_count && !shards.empty(); shards.pop_back()) {
    for (const auto& [key, claim] : *shards.back()) {
      proto::Command& command = batch.commands().empty() ? *batch.add_commands() : *batch.mutable_commands(0);
      encode_claim(unpack_endpoint(key), claim, /*is_shared=*/shards.size() > kShardCount,
                   *command.mutable_set_claim());
      batch.AppendToString(&chunk);
    }
    count += shards.back()->size();
  }
  return chunk;
}

}  // namespace pomona::rules
