#pragma once

#include <atomic>
#include <vector>

#include "lab/node/plan.hpp"
#include "packet/arp.hpp"

namespace pomona::lab {

// A border's MAC addresses for the virtual IPs. It learns only from ARP, whatever the epoch. An entry never expires,
// so only the relays can correct a stale one. Any thread may use it.
class ArpCache {
 public:
  // Unlike std::optional<MacAddress>, it is copied as one word.
  struct alignas(8) Entry {
    MacAddress mac_address;
    std::uint16_t is_resolved;
  };

  // `groups` is in the order of their addresses.
  explicit ArpCache(std::span<const GroupPlan> groups)
      : groups_(groups),
        addresses_{groups.front().virtual_endpoints.first_address,
                   groups.front().virtual_endpoints.get_address_index(groups.back().virtual_endpoints.first_address) +
                       groups.back().virtual_endpoints.address_count},
        entries_(addresses_.address_count) {}

  void learn_sender(const packet::ArpMessage& message) {
    if (!addresses_.contains(message.sender_address)) return;
    entries_[addresses_.get_address_index(message.sender_address)] = Entry{message.sender_mac, 1};
  }

  Entry get_entry(Ipv4Address address) const {
    if (!addresses_.contains(address)) return {};
    return entries_[addresses_.get_address_index(address)].load(std::memory_order_relaxed);
  }

  std::vector<Ipv4Address> list_unresolved_addresses() const {
    std::vector<Ipv4Address> addresses;
    for (const GroupPlan& group : groups_) {
      for (std::uint32_t index = 0; index < group.virtual_endpoints.address_count; ++index) {
        const Ipv4Address address = group.virtual_endpoints.first_address + index;
        if (get_entry(address).is_resolved == 0) addresses.push_back(address);
      }
    }
    return addresses;
  }

 private:
  std::span<const GroupPlan> groups_;
  // From the first group's first address to the last group's last.
  VirtualEndpointSpace addresses_;
  std::vector<std::atomic<Entry>> entries_;
};

}  // namespace pomona::lab
