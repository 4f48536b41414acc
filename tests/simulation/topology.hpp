// The hosts of a simulated cluster and their addresses.
#pragma once

#include "common/virtual_endpoint_space.hpp"
#include "dataplane/vote_channel.hpp"
#include "failover/voter_sets.hpp"
#include "tests/simulation/scheduler.hpp"

namespace pomona::simulation {

inline constexpr std::string_view kClusterSecret = "simulation";
inline constexpr std::uint16_t kNgPort = 2223;
inline constexpr Ipv4Address kFirstHostAddress{0xc6120001};     // 198.18.0.1
inline constexpr Ipv4Address kFirstVirtualAddress{0xc6120101};  // 198.18.1.1

// Hosts are numbered: relays by group, engines, witnesses, one border per group.
struct Topology {
  std::size_t group_count = 1;
  // Per group.
  std::size_t relay_count = 3;
  // Each serves every group.
  std::size_t witness_count = 2;
  std::size_t worker_count = 1;
  std::vector<std::uint32_t> engine_capacities{100, 100};
  bool has_guard = true;
  std::uint32_t virtual_port_count = 1024;
  // The relays' media.max_packet_rate.
  std::uint64_t max_packet_rate = 0;
  // The groups exchange claims, and each takes calls of every border.
  bool has_claims = false;
  // Otherwise the borders answer only ARP.
  bool answers_echo = true;
  // Streams carry DTMF and RTCP besides audio.
  bool has_mixed_media = false;
  // Engines and witnesses run on the machines of the relays, in turn.
  bool shares_machines = false;
  // The relays' media.gateway. Every host is on-link, so it forwards nothing.
  std::optional<Ipv4Address> gateway;

  HostIndex get_relay_host(std::size_t group, std::size_t relay) const { return group * relay_count + relay; }
  HostIndex get_engine_host(std::size_t engine) const { return group_count * relay_count + engine; }
  HostIndex get_witness_host(std::size_t witness) const { return get_engine_host(engine_capacities.size()) + witness; }
  HostIndex get_border_host(std::size_t group) const { return get_witness_host(witness_count) + group; }
  HostIndex get_host_count() const { return get_border_host(group_count); }
  // Per group.
  std::size_t get_voter_count() const { return relay_count + witness_count; }
  bool is_relay(HostIndex host) const { return host < get_engine_host(0); }
  bool is_witness(HostIndex host) const { return host >= get_witness_host(0) && host < get_border_host(0); }

  HostIndex get_voter_host(std::size_t group, failover::VoterId voter) const {
    return failover::is_witness(voter) ? get_witness_host(to_underlying(voter) - to_underlying(failover::kFirstWitness))
                                       : get_relay_host(group, to_underlying(voter));
  }
  failover::VoterId get_voter_id(HostIndex host) const {
    return is_witness(host) ? failover::make_witness_id(host - get_witness_host(0))
                            : static_cast<failover::VoterId>(host % relay_count);
  }
  // The relays come first.
  std::vector<HostIndex> list_voter_hosts(std::size_t group) const {
    std::vector<HostIndex> hosts(get_voter_count());
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      hosts[index] = index < relay_count ? get_relay_host(group, index) : get_witness_host(index - relay_count);
    }
    return hosts;
  }

  // Returns the relays, engines and witnesses on the machine of `host`, itself included.
  std::vector<HostIndex> list_machine_hosts(HostIndex host) const {
    std::vector<HostIndex> hosts;
    for (HostIndex other = 0; other < get_border_host(0); ++other) {
      if (shares_machines ? other % relay_count == host % relay_count : other == host) hosts.push_back(other);
    }
    return hosts;
  }

  VirtualEndpointSpace get_endpoint_space(std::size_t group) const {
    return {.first_address = kFirstVirtualAddress + group, .address_count = 1, .port_count = virtual_port_count};
  }
};

inline Ipv4Address get_host_address(HostIndex host) { return kFirstHostAddress + host; }
// On both networks.
inline Endpoint get_heartbeat_endpoint(HostIndex host) { return {get_host_address(host), dataplane::kVotePort}; }
inline MacAddress get_host_mac(HostIndex host) { return {2, 0, 0, 0, 0, static_cast<std::uint8_t>(host)}; }

}  // namespace pomona::simulation
