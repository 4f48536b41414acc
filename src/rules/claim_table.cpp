#include "rules/claim_table.hpp"

#include <algorithm>

namespace pomona::rules {
namespace {

// With a million entries, copying or resizing one shard takes some microseconds.
constexpr int kShardBitCount = 10;

// It is the same in every process, so that equal tables give snapshots with equal chunk sizes.
std::size_t get_shard_index(std::uint64_t key) { return (key >> 1) * 0x9e3779b97f4a7c15 >> (64 - kShardBitCount); }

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

std::optional<Claim> ClaimTable::find_claim(Endpoint endpoint) const {
  if (claim_count_ == 0) return std::nullopt;
  const std::uint64_t key = pack_endpoint(endpoint);
  const Shard& shard = *shards_[get_shard_index(key)];
  const auto entry = shard.find(key);
  return entry != shard.end() ? std::optional(entry->second) : std::nullopt;
}

std::optional<ClaimNumber> ClaimTable::find_own_number(Endpoint endpoint) const {
  const std::optional<Claim> claim = find_claim(endpoint);
  return claim && claim->group == get_own_group() ? std::optional(claim->number) : std::nullopt;
}

void ClaimTable::set_claim(const proto::SetClaim& command) {
  if (shards_.empty()) shards_.resize(1U << kShardBitCount, std::make_shared<Shard>());
  Shard& shard = modify_shard(get_shard_index(command.endpoint()));
  if (command.number() == 0) {
    claim_count_ -= shard.erase(command.endpoint());
  } else {
    const Claim claim{static_cast<GroupId>(command.group()), command.number()};
    claim_count_ += shard.insert_or_assign(command.endpoint(), claim).second ? 1 : 0;
  }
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
    claim_count_ -= absl::erase_if(modify_shard(index), [&](const auto& entry) {
      return is_obsolete(unpack_endpoint(entry.first), entry.second);
    });
  }
}

void encode_claim(Endpoint endpoint, Claim claim, proto::SetClaim& command) {
  command.set_endpoint(pack_endpoint(endpoint));
  command.set_group(to_underlying(claim.group));
  command.set_number(claim.number);
}

std::string extract_claims(std::vector<std::shared_ptr<const ClaimTable::Shard>>& shards, std::size_t min_count) {
  std::string chunk;
  proto::CommandBatch batch;
  for (std::size_t count = 0; count < min_count && !shards.empty(); shards.pop_back()) {
    for (const auto& [key, claim] : *shards.back()) {
      proto::Command& command = batch.commands().empty() ? *batch.add_commands() : *batch.mutable_commands(0);
      encode_claim(unpack_endpoint(key), claim, *command.mutable_set_claim());
      batch.AppendToString(&chunk);
    }
    count += shards.back()->size();
  }
  return chunk;
}

}  // namespace pomona::rules
