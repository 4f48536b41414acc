// The guard's rule for frames that enter the network on a relay's port. epoch_filter.bpf.c is its kernel form.
//
// ARP whose sender is a virtual IP must carry at least the group's known epoch, and raises it. Unfragmented IPv4 from a
// virtual IP must carry the low 16 bits of the known epoch as its Identification. Every other frame passes.
#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "packet/ethernet.hpp"
#include "packet/ipv4.hpp"
#include "port/port_config.hpp"

namespace pomona::guard {

struct GuardedGroup {
  GroupId id{};
  AddressRange virtual_addresses;
};

using EpochTable = std::map<GroupId, Epoch>;

enum class Verdict : std::uint8_t {
  pass,
  // An older epoch, or ARP without the group's epoch.
  stale,
  // ARP with a newer epoch.
  announcement,
  // IPv4 with a newer epoch.
  unannounced,
};

// Thread-safe.
class EpochFilter {
 public:
  // A group that `epochs` lacks passes no IPv4 from its virtual IPs until its first announcement.
  explicit EpochFilter(const std::vector<GuardedGroup>& groups, const EpochTable& epochs = {});

  // Classifies `frame` and changes nothing.
  Verdict classify_frame(Bytes frame) const {
    const auto ethernet = packet::parse_ethernet(frame);
    if (!ethernet) return Verdict::pass;
    if (ethernet->ether_type == packet::EtherType::ipv4) return classify_ipv4(ethernet->payload);
    return ethernet->ether_type == packet::EtherType::arp ? classify_arp(ethernet->payload) : Verdict::pass;
  }

  // Returns whether `frame` passes, and learns the epoch of an announcement.
  bool filter_frame(Bytes frame);

  // Returns the groups whose epoch is known.
  EpochTable get_epochs() const;

 private:
  struct Group : GuardedGroup {
    std::atomic<Epoch> epoch;
  };

  const Group* find_group(Ipv4Address address) const {
    for (const Group& group : groups_) {
      if (group.virtual_addresses.contains(address)) return &group;
    }
    return nullptr;
  }

  Verdict classify_ipv4(Bytes bytes) const {
    if (bytes.size() < packet::kIpv4HeaderSize) return Verdict::pass;
    const packet::Ipv4Header header = packet::read_ipv4_header(bytes.data());
    const Group* group = find_group(header.source);
    if (group == nullptr || header.is_fragment()) return Verdict::pass;
    const Epoch epoch = group->epoch;
    const auto distance = static_cast<std::int16_t>(header.identification - packet::to_identification(epoch));
    if (epoch == Epoch{} || distance > 0) return Verdict::unannounced;
    return distance == 0 ? Verdict::pass : Verdict::stale;
  }

  Verdict classify_arp(Bytes bytes) const;
  void raise_epoch(GroupId id, Epoch epoch);

  std::vector<Group> groups_;
};

}  // namespace pomona::guard
