// Every node of a lab with its addresses: a pure function of the scenario and the lab's settings.
//
// Media addresses lie in kMediaNetwork, are all on-link and exist only on the segments. Every Endpoint except
// `ng_endpoint` and `media_endpoint` is a real socket address.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/virtual_endpoint_space.hpp"
#include "lab/scenario/scenario.hpp"
#include "port/port_config.hpp"

namespace pomona::lab {

inline constexpr Ipv4Prefix kMediaNetwork{Ipv4Address{0xC6120000}, 15};  // 198.18.0.0/15
inline constexpr Ipv4Prefix kClientPrefix{kMediaNetwork.address, 24};
inline constexpr Ipv4Prefix kBorderNetwork{kMediaNetwork.address + 0x10000, 16};  // 198.19.0.0/16
inline constexpr Ipv4Address kClientAddress = kMediaNetwork.address + 10;

enum class NetworkType : std::uint8_t { segment, xdp };
enum class NodeType : std::uint8_t { segment, witness, relay, engine, border };

// What the command line and the machine contribute to the plan.
struct LabSettings {
  // Replaces the scenario file's seed.
  std::uint64_t seed = 1;
  NetworkType network = NetworkType::segment;
  port::SegmentTransport transport = port::SegmentTransport::udp;
  // One address per machine. A lab on one machine has a loopback address of its own.
  std::vector<Ipv4Address> hosts;
  // Per machine.
  std::uint32_t core_count = 1;
  // Under `up`: traffic continues past duration_s until the lab stops, and nobody collects records.
  bool is_interactive = false;
  // Under `up`: as under `run`, only the control links that the scenario's own faults touch pass through the proxy.
  bool has_direct_links = false;
  // See scale_scenario.
  double scale = 1;
  // If not empty, the TAP or veth interface that the orchestrator moves into the client namespace.
  std::string client_interface_name;
  // On tmpfs, and deleted when the lab stops: the voters' directories and the nodes' records.
  std::string scratch_directory;
  std::string cluster_secret;
  std::string api_token;
};

struct NodePlan {
  NodeType type{};
  // Position among all nodes of this type.
  std::uint32_t index = 0;
  // TYPE-INDEX, such as "engine-3".
  std::string name;
  std::uint32_t host_index = 0;
  // Where a segment, engine or border serves lab commands.
  Endpoint control_endpoint;
  // Threads that move media, and so the number of port queues.
  std::uint32_t thread_count = 1;
  // The groups on whose segments the node is: several for an engine, otherwise one.
  std::vector<std::uint32_t> groups;
  // Of a witness, relay, engine or border; the same on every segment.
  MacAddress mac_address{};
  Ipv4Address media_address{};
  // With NetworkType::xdp: the veth, with `mac_address` and `thread_count` queues, on the bridge that all groups share.
  std::string interface_name;

  bool is_voter() const { return type == NodeType::relay || type == NodeType::witness; }
};

struct SegmentPlan : NodePlan {
  // Where ports attach, over UDP.
  Endpoint endpoint;
};

struct WitnessPlan : NodePlan {
  // On the control network and on the media network.
  Endpoint endpoint;
  Endpoint media_endpoint;
};

struct RelayPlan : NodePlan {
  RelayId id{};
  Endpoint heartbeat_endpoint;
  Endpoint replication_endpoint;
  Endpoint engine_endpoint;
  Endpoint api_endpoint;
};

struct EnginePlan : NodePlan {
  std::uint32_t capacity = 0;
};

// The addresses that a border process has of one controller.
struct ControllerBlock {
  // From the process's `media_address`.
  std::uint32_t first_address_index = 0;
  std::uint32_t address_count = 1;
  std::uint32_t home_group = 0;
  // The controller's relative share of the legs.
  double weight = 1;
};

// One process, on one group's segment. With Routing::home it is a border controller, which has several processes only
// if there are more groups than controllers. With Routing::any each process has a part of every controller, so that it
// has both legs of its calls.
struct BorderPlan : NodePlan {
  std::uint32_t controller_index = 0;
  // Consecutive addresses from `media_address`, at 24,000 legs each enough for twice the expected peak.
  std::uint32_t address_count = 1;
  // This process's share of traffic.setups_per_s and of the bursts. The shares sum to 1.
  double traffic_share = 0;
  // These sum to traffic.calls.
  std::uint32_t initial_call_count = 0;
  // With Routing::any, in the order of their addresses.
  std::vector<ControllerBlock> controllers;
};

struct GroupPlan {
  // Equal to the position in ClusterPlan::groups.
  GroupId id{};
  VirtualEndpointSpace virtual_endpoints;
  Endpoint ng_endpoint;
  std::vector<Ipv4Prefix> border_prefixes;
  SegmentPlan segment;
  // Per relay, with ClusterPlan::uses_feeders.
  std::uint32_t feeder_thread_count = 0;
  std::vector<RelayPlan> relays;
  std::vector<WitnessPlan> witnesses;
  // The group's share of the calls. The shares sum to 1.
  double traffic_share = 0;

  // Returns the weight that every engine gives the group.
  std::uint32_t get_engine_weight() const { return 1 + static_cast<std::uint32_t>(traffic_share * 1e6); }
};

struct ClusterPlan {
  Scenario scenario;
  LabSettings settings;
  std::filesystem::path state_directory;
  // With NetworkType::xdp: the load is too high for the bridge. Only the relays have interfaces, which VethFeeder
  // objects connect to the segment.
  bool uses_feeders = false;
  // The share of the SBCs' packets that reaches an engine.
  double engine_packet_fraction = 1;
  std::vector<GroupPlan> groups;
  std::vector<EnginePlan> engines;
  std::vector<BorderPlan> borders;
  // Control links that pass through the fault proxy: (source node name, destination) to the proxy's endpoint.
  std::map<std::pair<std::string, Endpoint>, Endpoint> proxy_routes;

  // Returns the endpoint that `source` must connect to in order to reach `destination`, which is a relay's or
  // witness's endpoint in this plan. The Location of an HTTP redirect needs this translation too.
  Endpoint get_route(const NodePlan& source, Endpoint destination) const {
    const auto route = proxy_routes.find({source.name, destination});
    return route == proxy_routes.end() ? destination : route->second;
  }

  std::filesystem::path get_prompt_directory() const { return state_directory / "prompts"; }
  std::filesystem::path get_recording_directory() const { return state_directory / "recordings"; }
  // With several machines, it must survive the reboot of one.
  std::filesystem::path get_voter_state_directory(const NodePlan& node) const {
    if (settings.hosts.size() > 1) return state_directory / "state" / node.name;
    return (scenario.cluster.state_on_disk ? get_disk_directory() : settings.scratch_directory) + "/state/" + node.name;
  }
  // Deleted when the lab stops.
  std::string get_disk_directory() const {
    return "/var/tmp" / std::filesystem::path(settings.scratch_directory).filename();
  }
  std::filesystem::path get_record_directory() const { return settings.scratch_directory + "/records"; }

  std::filesystem::path get_runtime_directory(const NodePlan& node) const {
    return settings.scratch_directory + "/run/" + node.name;
  }
  // Returns the file in which the calling process keeps its records, or an empty path if nobody collects them.
  std::filesystem::path get_record_path(const NodePlan& node) const;

  bool uses_bridge() const { return settings.network == NetworkType::xdp && !uses_feeders; }

  // Returns whether the machine has enough cores for threads that poll instead of sleeping.
  bool has_spare_cores() const {
    constexpr std::uint32_t kMinCoresPerGroup = 24;
    return !uses_feeders && settings.core_count >= kMinCoresPerGroup * groups.size();
  }

  // Returns the groups to which `border` sends calls.
  std::span<const GroupPlan> list_serving_groups(const NodePlan& border) const {
    return scenario.traffic.routing == Routing::any ? std::span(groups)
                                                    : std::span(groups).subspan(border.groups.at(0), 1);
  }

  // Returns all nodes, in NodeType order.
  std::vector<const NodePlan*> list_nodes() const;
};

}  // namespace pomona::lab
