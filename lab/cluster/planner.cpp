#include "lab/cluster/planner.hpp"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <numeric>

#include "lab/cluster/control_links.hpp"
#include "lab/cluster/load_estimate.hpp"

namespace pomona::lab {
namespace {

// Offsets in kMediaNetwork. Group G has the /24 at G * 256 from the first three, and the /21 at G * 2048 in
// kBorderNetwork.
constexpr std::uint32_t kVirtualAddressOffset = 0x0101;  // 198.18.1.1
constexpr std::uint32_t kRelayAddressOffset = 0x4001;    // 198.18.64.1
constexpr std::uint32_t kWitnessAddressOffset = 0x6001;  // 198.18.96.1
constexpr std::uint32_t kEngineAddressOffset = 0x8001;   // 198.18.128.1
constexpr std::uint8_t kBorderPrefixLength = 21;
constexpr std::uint32_t kBorderPrefixSize = 1U << (32 - kBorderPrefixLength);
constexpr std::uint32_t kMaxVirtualAddressCount = 254;

constexpr std::uint32_t kPortLimit = 16384;
constexpr std::uint16_t kNgPort = 2223;
constexpr std::uint16_t kWitnessMediaPort = 7300;
constexpr double kPortQuarantineSeconds = 5;
constexpr double kLegsPerBorderAddress = 24'000;

// The SBC packet rate that one thread can serve with headroom, and the share of the cores that the role may use.
struct ThreadBudget {
  double packets_per_s;
  double core_share;
};

// These two shares leave idle time in each thread, so that it can catch up after a stall. See journal/shared-memory.md.
constexpr ThreadBudget kRelayBudget{1'500'000, 0.25};
constexpr ThreadBudget kSegmentBudget{750'000, 0.5};
constexpr ThreadBudget kFeederBudget{250'000, 0.5};
constexpr ThreadBudget kBorderBudget{1'500'000, 0.4};
constexpr ThreadBudget kEngineBudget{1'000'000, 0.3};
// Each engine of a group costs its segment some 700 datagrams/s, however few packets they carry.
constexpr double kEnginesPerSegmentThread = 80;
constexpr double kGroupsPerEngine = 3;
// A worker reports the position of each leg ten times per second, however few packets it carries.
constexpr double kLegsPerWorker = 160'000;

// The margin absorbs the rounding error of shares that sum to 1.
std::uint32_t round_up(double value) {
  return static_cast<std::uint32_t>(std::clamp(std::ceil(value - 1e-6), 1.0, 1e9));
}

class Planner {
 public:
  explicit Planner(ClusterPlan& plan)
      : plan_(plan),
        size_(plan.scenario.cluster),
        load_(estimate_load(plan.scenario)),
        next_ports_(plan.settings.hosts.size(), kOrchestratorPort + 1) {}

  // The order decides the machines: engines get the last, and a border shares the first with the orchestrator unless
  // there are more machines than nodes.
  Result<> add_nodes() {
    const std::uint32_t relay_count = size_.groups * size_.relays;
    const std::uint32_t colocated_count = size_.colocate ? std::min(relay_count, size_.engines) : 0;
    const std::uint32_t total_count =
        count_borders() + size_.groups * (1 + size_.witnesses) + relay_count + size_.engines - colocated_count;
    if (plan_.settings.hosts.size() > total_count) node_count_ = 1;
    add_borders();
    for (std::uint32_t index = 0; index < size_.groups; ++index) {
      if (Result<> result = add_group(index); !result) return result;
    }
    for (std::uint32_t index = 0; index < relay_count; ++index) add_relay(index);
    for (std::uint32_t index = 0; index < size_.groups * size_.witnesses; ++index) add_witness(index);
    if (node_count_ < plan_.settings.hosts.size()) first_shared_host_ = node_count_;
    for (std::uint32_t index = 0; index < size_.engines; ++index) add_engine(index);

    for (const auto& [host_index, link] : list_proxied_links(plan_)) {
      Endpoint endpoint = allocate_endpoint(host_index);
      if (plan_.settings.hosts.size() == 1) endpoint.address = link.destination_endpoint.address;
      plan_.proxy_routes[{link.source, link.destination_endpoint}] = endpoint;
    }
    if (std::ranges::max(next_ports_) <= kPortLimit) return {};
    return make_error("cluster: {} groups and {} engines need ports up to {} on one machine, and the limit is {}",
                      size_.groups, size_.engines, std::ranges::max(next_ports_), kPortLimit);
  }

 private:
  void initialize_node(NodePlan& node, NodeType type, std::string_view type_name, std::uint32_t index) {
    node.type = type;
    node.index = index;
    node.name = fmt::format("{}-{}", type_name, index);
    if (const NodePlan* other = find_colocated_node(node)) {
      node.host_index = other->host_index;
      return;
    }
    node.host_index =
        first_shared_host_ + (node_count_++ - first_shared_host_) % (plan_.settings.hosts.size() - first_shared_host_);
  }

  const NodePlan* find_colocated_node(const NodePlan& node) const {
    if (!size_.colocate || node.type != NodeType::engine || node.index >= size_.groups * size_.relays) return nullptr;
    return &plan_.groups[node.index / size_.relays].relays[node.index % size_.relays];
  }

  static void set_media_address(NodePlan& node, Ipv4Address address) {
    node.media_address = address;
    node.mac_address = make_mac_address(address);
    node.interface_name = node.name;
  }

  Endpoint allocate_endpoint(std::uint32_t host_index) {
    return {plan_.settings.hosts[host_index], static_cast<std::uint16_t>(next_ports_[host_index]++)};
  }

  // Relays take voters with one control address for one host. On one machine, each voter of a group therefore gets the
  // lab's address in a further /16.
  Endpoint allocate_voter_endpoint(const NodePlan& node, std::uint32_t voter_index) {
    Endpoint endpoint = allocate_endpoint(node.host_index);
    if (plan_.settings.hosts.size() == 1 && kLoopbackPrefix.contains(endpoint.address))
      endpoint.address = endpoint.address + ((1 + voter_index) << 16);
    return endpoint;
  }

  // Returns the budget of a role that handles `packet_factor` packets for each that it would if no call were direct.
  static ThreadBudget scale_budget(ThreadBudget budget, double packet_factor) {
    return {budget.packets_per_s / std::max(packet_factor, 1e-6), budget.core_share};
  }

  std::uint32_t count_forwarding_threads(ThreadBudget budget, double traffic_share, double configured_count = 0) const {
    return count_threads(scale_budget(budget, (1 + load_.engine_packet_fraction) / 2), traffic_share, configured_count);
  }

  std::uint32_t count_threads(ThreadBudget budget, double traffic_share, double configured_count = 0) const {
    if (configured_count > 0) return round_up(configured_count);
    // A hop over veth costs about 30 times as much as one over the segment.
    if (plan_.uses_bridge()) budget.packets_per_s /= 30;
    const double core_share = plan_.settings.hosts.size() > 1 ? 0.75 : budget.core_share * traffic_share;
    return round_up(std::min(
        {load_.packets_per_s * traffic_share / budget.packets_per_s, plan_.settings.core_count * core_share, 32.0}));
  }

  bool routes_to_any_group() const { return plan_.scenario.traffic.routing == Routing::any; }

  std::uint32_t count_borders() const {
    return routes_to_any_group() ? size_.groups : std::max(size_.border_controllers, size_.groups);
  }

  double get_controller_weight(std::uint32_t index) const {
    return std::pow(index + 1, -plan_.scenario.traffic.border_controller_skew);
  }

  std::uint32_t count_border_addresses(double traffic_share) const {
    return round_up(2 * (load_.leg_count + load_.leg_setups_per_s) * traffic_share / kLegsPerBorderAddress);
  }

  // Gives `border` one aligned block per home group, with the addresses of that group's controllers.
  void add_controller_blocks(BorderPlan& border) const {
    double total_weight = 0;
    for (std::uint32_t index = 0; index < size_.border_controllers; ++index)
      total_weight += get_controller_weight(index);
    std::vector<std::uint32_t> address_counts(size_.groups);
    for (std::uint32_t index = 0; index < size_.border_controllers; ++index) {
      const std::uint32_t home_group = index % size_.groups;
      const double weight = get_controller_weight(index) / total_weight;
      border.controllers.push_back(
          {address_counts[home_group], count_border_addresses(border.traffic_share * weight), home_group, weight});
      address_counts[home_group] += border.controllers.back().address_count;
    }
    const std::uint32_t block_size = std::bit_ceil(std::ranges::max(address_counts));
    for (ControllerBlock& controller : border.controllers)
      controller.first_address_index += controller.home_group * block_size;
    std::ranges::sort(border.controllers, {}, &ControllerBlock::first_address_index);
    border.address_count = size_.groups * block_size;
  }

  std::vector<Ipv4Prefix> list_home_prefixes(std::uint32_t group) const {
    if (!routes_to_any_group()) return {{kBorderNetwork.address + group * kBorderPrefixSize, kBorderPrefixLength}};
    std::vector<Ipv4Prefix> prefixes;
    for (const BorderPlan& border : plan_.borders) {
      const std::uint32_t block_size = border.address_count / size_.groups;
      prefixes.push_back({kBorderNetwork.address + (border.index * kBorderPrefixSize + group * block_size),
                          static_cast<std::uint8_t>(32 - std::countr_zero(block_size))});
    }
    return prefixes;
  }

  void add_borders() {
    const std::uint32_t controller_count = size_.border_controllers;
    plan_.borders.resize(count_borders());
    double total_weight = 0;
    for (std::uint32_t index = 0; BorderPlan & border : plan_.borders) {
      initialize_node(border, NodeType::border, "border", index++);
      border.control_endpoint = allocate_endpoint(border.host_index);
      border.controller_index = border.index % controller_count;
      border.groups = {border.index % size_.groups};
      const double process_count =
          std::ceil(static_cast<double>(plan_.borders.size() - border.controller_index) / controller_count);
      border.traffic_share = routes_to_any_group() ? 1 : get_controller_weight(border.controller_index) / process_count;
      total_weight += border.traffic_share;
    }

    double cumulative_share = 0;
    std::uint32_t assigned_call_count = 0;
    for (BorderPlan& border : plan_.borders) {
      border.traffic_share /= total_weight;
      cumulative_share += border.traffic_share;
      border.initial_call_count = std::lround(cumulative_share * plan_.scenario.traffic.calls) - assigned_call_count;
      assigned_call_count += border.initial_call_count;
      border.address_count = count_border_addresses(border.traffic_share);
      if (routes_to_any_group()) add_controller_blocks(border);
      border.thread_count =
          count_threads(kBorderBudget, border.traffic_share, size_.border_threads * border.traffic_share);
    }
  }

  Result<> add_group(std::uint32_t index) {
    GroupPlan& group = plan_.groups.emplace_back();
    group.id = static_cast<GroupId>(index);
    group.border_prefixes = list_home_prefixes(index);
    if (index == 0) group.border_prefixes.push_back(kClientPrefix);

    double& share = group.traffic_share;
    std::uint32_t next_address = routes_to_any_group() ? 0 : 1;
    for (BorderPlan& border : plan_.borders) {
      if (border.groups.front() != index) continue;
      set_media_address(border, kBorderNetwork.address + (index * kBorderPrefixSize + next_address));
      next_address += border.address_count;
      share += border.traffic_share;
    }

    VirtualEndpointSpace& space = group.virtual_endpoints;
    space.first_address = kMediaNetwork.address + (kVirtualAddressOffset + index * 256);
    const double port_count = 2 * 1.5 * share * (load_.leg_count + kPortQuarantineSeconds * load_.leg_setups_per_s);
    space.address_count = std::max(space.address_count, round_up(port_count / space.port_count));
    group.ng_endpoint = {space.first_address, kNgPort};
    if (space.address_count > kMaxVirtualAddressCount || next_address > kBorderPrefixSize) {
      return make_error("cluster.groups: {} is too few, because group {} needs {} virtual IPs and the limit is {}",
                        size_.groups, index, space.address_count, kMaxVirtualAddressCount);
    }

    if (plan_.uses_feeders) group.feeder_thread_count = count_forwarding_threads(kFeederBudget, share);
    SegmentPlan& segment = group.segment;
    initialize_node(segment, NodeType::segment, "segment", index);
    segment.groups = {index};
    segment.control_endpoint = allocate_endpoint(segment.host_index);
    segment.endpoint = allocate_endpoint(segment.host_index);
    segment.thread_count = count_forwarding_threads(kSegmentBudget, share, size_.segment_threads);
    if (size_.segment_threads == 0) {
      const double engine_count = size_.engines * std::min(kGroupsPerEngine * share, 1.0);
      segment.thread_count = std::max(segment.thread_count, round_up(engine_count / kEnginesPerSegmentThread));
    }
    return {};
  }

  void add_relay(std::uint32_t index) {
    const std::uint32_t group = index / size_.relays;
    RelayPlan& relay = plan_.groups[group].relays.emplace_back();
    initialize_node(relay, NodeType::relay, "relay", index);
    relay.id = static_cast<RelayId>(index % size_.relays);
    relay.groups = {group};
    set_media_address(relay, kMediaNetwork.address + (kRelayAddressOffset + group * 256 + to_underlying(relay.id)));
    // Direct calls have half the packets, but as many legs to report in a switchover, while the audio waits.
    relay.thread_count = count_threads(kRelayBudget, plan_.groups[group].traffic_share, size_.relay_threads);
    if (size_.relay_threads == 0) {
      const double worker_count = std::min({load_.leg_count * plan_.groups[group].traffic_share / kLegsPerWorker,
                                            plan_.settings.core_count * kRelayBudget.core_share, 32.0});
      relay.thread_count = std::max(relay.thread_count, round_up(worker_count));
    }
    for (Endpoint* endpoint : {&relay.api_endpoint, &relay.replication_endpoint, &relay.engine_endpoint}) {
      *endpoint = allocate_endpoint(relay.host_index);
    }
    relay.heartbeat_endpoint = allocate_voter_endpoint(relay, to_underlying(relay.id));
  }

  void add_witness(std::uint32_t index) {
    const std::uint32_t group = index / size_.witnesses;
    const std::uint32_t id = index % size_.witnesses;
    WitnessPlan& witness = plan_.groups[group].witnesses.emplace_back();
    initialize_node(witness, NodeType::witness, "witness", index);
    witness.groups = {group};
    set_media_address(witness, kMediaNetwork.address + (kWitnessAddressOffset + group * 256 + id));
    witness.endpoint = allocate_voter_endpoint(witness, size_.relays + id);
    witness.media_endpoint = {witness.media_address, kWitnessMediaPort};
  }

  void add_engine(std::uint32_t index) {
    EnginePlan& engine = plan_.engines.emplace_back();
    initialize_node(engine, NodeType::engine, "engine", index);
    engine.control_endpoint = allocate_endpoint(engine.host_index);
    engine.groups.resize(size_.groups);
    std::iota(engine.groups.begin(), engine.groups.end(), 0);
    set_media_address(engine, kMediaNetwork.address + (kEngineAddressOffset + index));
    engine.capacity = size_.engine_capacity[index];
    const double total_capacity = std::accumulate(size_.engine_capacity.begin(), size_.engine_capacity.end(), 0.0);
    engine.thread_count =
        count_threads(scale_budget(kEngineBudget, load_.engine_packet_fraction), engine.capacity / total_capacity);
    // On a real host it has several threads.
    if (size_.engine_type == EngineType::native && plan_.settings.is_interactive)
      engine.thread_count = std::max(engine.thread_count, 2U);
  }

  ClusterPlan& plan_;
  const ClusterSize& size_;
  LoadEstimate load_;
  std::vector<std::uint32_t> next_ports_;
  std::uint32_t node_count_ = 0;
  // Nodes are assigned round-robin to the machines from this one on.
  std::uint32_t first_shared_host_ = 0;
};

}  // namespace

Result<ClusterPlan> make_plan(Scenario scenario, LabSettings settings, std::filesystem::path state_directory) {
  // rtpengine neither generates nor records the tagged packets that the checker needs.
  if (scenario.cluster.engine_type == EngineType::rtpengine &&
      (!settings.is_interactive || settings.network != NetworkType::xdp || scenario.traffic.calls > 0)) {
    return make_error("cluster.engine_type: \"rtpengine\" needs `up`, --network xdp and traffic.calls = 0");
  }
  const bool is_native = scenario.cluster.engine_type == EngineType::native;
  // The verdict reads the engines' files.
  if (is_native && !settings.is_interactive && settings.hosts.size() > 1)
    return make_error("cluster.engine_type: with `run`, \"native\" needs one machine");
  if (!is_native && std::ranges::any_of(scenario.traffic.mix,
                                        [](const TrafficMix& mix) { return mix.record || !mix.peer_codec.empty(); }))
    return make_error("traffic.mix: record and peer_codec need cluster.engine_type = \"native\"");
  scenario.seed = settings.seed;
  draw_fault_times(scenario);
  scale_scenario(scenario, settings.scale);
  ClusterPlan plan{
      .scenario = std::move(scenario), .settings = std::move(settings), .state_directory = std::move(state_directory)};
  const LoadEstimate load = estimate_load(plan.scenario);
  plan.engine_packet_fraction = load.engine_packet_fraction;
  // The guard and the client's interface need the bridge.
  plan.uses_feeders = plan.settings.network == NetworkType::xdp && !plan.scenario.cluster.guard &&
                      plan.settings.client_interface_name.empty() &&
                      load.get_forwarded_packets_per_s() > estimate_bridge_capacity(plan.settings.core_count);
  return Planner(plan).add_nodes().map([&] { return std::move(plan); });
}

MacAddress make_mac_address(Ipv4Address address) {
  MacAddress mac_address{0x02};
  boost::endian::store_big_u32(&mac_address[2], to_underlying(address));
  return mac_address;
}

}  // namespace pomona::lab
