#include "guard/epoch_filter.hpp"

#include "packet/arp.hpp"

#include "common/atomic_maximum.hpp"

namespace pomona::guard {

EpochFilter::EpochFilter(const std::vector<GuardedGroup>& groups, const EpochTable& epochs) : groups_(groups.size()) {
  for (std::size_t index = 0; index < groups.size(); ++index)
    static_cast<GuardedGroup&>(groups_[index]) = groups[index];
  for (const auto& [id, epoch] : epochs) raise_epoch(id, epoch);
}

bool EpochFilter::filter_frame(Bytes frame) {
  const Verdict verdict = classify_frame(frame);
  if (verdict != Verdict::announcement) return verdict == Verdict::pass;
  const packet::ArpEpoch announced = *packet::parse_arp(packet::parse_ethernet(frame)->payload)->epoch;
  raise_epoch(announced.group, announced.epoch);
  return true;
}

EpochTable EpochFilter::get_epochs() const {
  EpochTable epochs;
  for (const Group& group : groups_) {
    if (const Epoch epoch = group.epoch; epoch != Epoch{}) epochs[group.id] = epoch;
  }
  return epochs;
}

Verdict EpochFilter::classify_arp(Bytes bytes) const {
  const auto arp = packet::parse_arp(bytes);
  const Group* group = arp ? find_group(arp->message.sender_address) : nullptr;
  if (group == nullptr) return Verdict::pass;
  const Epoch known_epoch = group->epoch;
  const Epoch epoch = arp->epoch && arp->epoch->group == group->id ? arp->epoch->epoch : Epoch{};
  if (epoch == Epoch{} || epoch < known_epoch) return Verdict::stale;
  return epoch == known_epoch ? Verdict::pass : Verdict::announcement;
}

void EpochFilter::raise_epoch(GroupId id, Epoch epoch) {
  for (Group& group : groups_) {
    if (group.id == id) store_maximum(group.epoch, epoch);
  }
}

}  // namespace pomona::guard
