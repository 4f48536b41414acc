#pragma once

#include <atomic>
#include <vector>

#include "common/virtual_endpoint_space.hpp"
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

  explicit ArpCache(const VirtualEndpointSpace& virtual_endpoints)
      : virtual_endpoints_(virtual_endpoints), entries_(virtual_endpoints.address_count) {}

  void learn_sender(const packet::ArpMessage& message) {
    if (!virtual_endpoints_.contains(message.sender_address)) return;
    entries_[virtual_endpoints_.get_address_index(message.sender_address)] = Entry{message.sender_mac, 1};
  }

  Entry get_entry(Ipv4Address address) const {
    if (!virtual_endpoints_.contains(address)) return {};
    return entries_[virtual_endpoints_.get_address_index(address)].load(std::memory_order_relaxed);
  }

  std::vector<Ipv4Address> list_unresolved_addresses() const {
    std::vector<Ipv4Address> addresses;
    for (Ipv4Address address = virtual_endpoints_.first_address; virtual_endpoints_.contains(address);
         address = address + 1) {
      if (get_entry(address).is_resolved == 0) addresses.push_back(address);
    }
    return addresses;
  }

 private:
  VirtualEndpointSpace virtual_endpoints_;
  std::vector<std::atomic<Entry>> entries_;
};

}  // namespace pomona::lab
