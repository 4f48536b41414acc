#pragma once

#include "lab/node/plan.hpp"

namespace pomona::lab {

// Every port of a lab lies between these and 16383: below the kernel's ephemeral range, so no outgoing connection
// can take one.
inline constexpr std::uint16_t kAddressLockPort = 8397;
inline constexpr std::uint16_t kSupervisorPort = 8398;
inline constexpr std::uint16_t kOrchestratorPort = 8399;

// Fails if the scenario needs more addresses or ports than a lab has.
Result<ClusterPlan> make_plan(Scenario scenario, LabSettings settings, std::filesystem::path state_directory);

// Returns the locally administered MAC address of the host that has `address`.
MacAddress make_mac_address(Ipv4Address address);

// A lab on one machine has one address of this prefix.
inline constexpr Ipv4Prefix kLoopbackPrefix{Ipv4Address{0x7F4D0000}, 16};  // 127.77.0.0/16

inline std::string make_url(Endpoint endpoint) { return "http://" + pomona::to_string(endpoint); }

}  // namespace pomona::lab
