#pragma once

#include <map>

#include "common/group_prefix.hpp"
#include "tests/simulation/topology.hpp"

namespace pomona::simulation {

// The media endpoints of all borders, and the home group of each border's address. With Topology::has_claims, a call of
// any group may get any endpoint.
class SbcPool {
 public:
  // By border: its home group.
  using Homes = std::vector<std::size_t>;

  SbcPool(const Topology& topology, RandomStream random) : topology_(topology), random_(random) {
    while (homes.size() < topology.group_count) homes.push_back(homes.size());
  }

  // Returns the last endpoint that a border has released, for a call of `group`.
  Endpoint take_endpoint(std::size_t group) {
    const std::size_t border = topology_.has_claims ? random_.draw_index(topology_.group_count) : group;
    const Ipv4Address address = get_host_address(topology_.get_border_host(border));
    Ports& ports = ports_[address];
    if (ports.free_ports.empty()) return {address, ports.last_port += 2};
    const Endpoint endpoint{address, ports.free_ports.back()};
    ports.free_ports.pop_back();
    return endpoint;
  }
  void release_endpoint(Endpoint endpoint) { ports_[endpoint.address].free_ports.push_back(endpoint.port); }
  std::uint64_t generate_request_order() { return ++last_request_order_; }

  // The next two return the configuration of `relay`.
  std::vector<GroupPrefix> list_prefixes(HostIndex relay) const {
    const Homes& relay_homes = outdated_homes.contains(relay) ? outdated_homes.at(relay) : homes;
    std::vector<GroupPrefix> prefixes;
    for (std::size_t border = 0; const std::size_t home : relay_homes) {
      prefixes.push_back({{get_host_address(topology_.get_border_host(border++)), 32}, static_cast<GroupId>(home)});
    }
    return prefixes;
  }
  std::map<GroupId, Ipv4Address> list_group_addresses() const {
    std::map<GroupId, Ipv4Address> addresses;
    for (std::size_t group = 0; group < topology_.group_count && topology_.has_claims; ++group) {
      addresses[static_cast<GroupId>(group)] = topology_.get_endpoint_space(group).first_address;
    }
    return addresses;
  }

  Homes homes;
  // Of the relays that have yet to get `homes`.
  std::map<HostIndex, Homes> outdated_homes;

 private:
  struct Ports {
    std::uint16_t last_port = 2000;
    std::vector<std::uint16_t> free_ports;
  };

  const Topology& topology_;
  RandomStream random_;
  std::map<Ipv4Address, Ports> ports_;
  std::uint64_t last_request_order_ = 0;
};

}  // namespace pomona::simulation
