// The parts of a lab that use the kernel's network stack. They need root.
#pragma once

#include "lab/node/plan.hpp"

namespace pomona::lab {

inline constexpr std::string_view kBridgeName = "media";

// Returns the MAC address of every host on the bridge, including the client namespace.
std::vector<MacAddress> list_bridge_hosts(const ClusterPlan& plan);

// Returns the name of the bridge's end of the veth pair whose other end has `host_address`.
std::string get_bridge_port_name(const MacAddress& host_address);

// Moves the calling thread into a new, unnamed network namespace, which disappears with the lab's processes, and
// connects every relay, engine and border to one bridge in it.
void enter_bridge_namespace(const ClusterPlan& plan);

// Throws LabError if `name` is not valid or is in use.
void check_namespace_name(const std::string& name);

// Creates the namespace `name` and moves the interface `plan.settings.client_interface_name` into it as a host on the
// SBC side.
void create_client_namespace(const ClusterPlan& plan, const std::string& name);

// Does nothing if the namespace does not exist.
void delete_namespace(const std::string& name);

}  // namespace pomona::lab
