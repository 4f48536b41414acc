#include "lab/cluster/node_commands.hpp"

#include <fmt/ranges.h>

#include "common/cpus.hpp"
#include "lab/cluster/kernel_network.hpp"
#include "lab/cluster/planner.hpp"
#include "lab/cluster/state_directory.hpp"
#include "lab/node/scheduling.hpp"

namespace pomona::lab {
namespace {

using pomona::to_string;

// All programs are installed in the same directory.
std::string get_program_path(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

std::vector<std::string> format_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  std::vector<std::string> texts;
  texts.reserve(prefixes.size());
  for (const Ipv4Prefix& prefix : prefixes) texts.push_back(to_string(prefix));
  return texts;
}

std::string format_port_keys(const ClusterPlan& plan, const NodePlan& node, const GroupPlan& group) {
  if (plan.uses_feeders && node.type == NodeType::relay) {
    return fmt::format("type = \"xdp\"\ninterface = {:?}\nxdp_mode = \"native\"", node.interface_name);
  }
  if (plan.uses_bridge()) return fmt::format("type = \"xdp\"\ninterface = {:?}", node.interface_name);
  return fmt::format("type = \"segment\"\nsegment = {:?}\nmac_address = {:?}\ntransport = {:?}",
                     to_string(group.segment.endpoint), to_string(node.mac_address),
                     get_transport_name(plan.settings.transport));
}

// On a host of its own, a worker stays on one CPU. Among the lab's threads it would migrate at most wake-ups, so each
// worker of a heavily loaded relay gets one of the highest CPUs.
std::string format_worker_cpus(const ClusterPlan& plan, const RelayPlan& relay) {
  if (!plan.has_spare_cores() || plan.settings.network != NetworkType::segment || relay.thread_count == 1) return "";
  std::size_t offset = 0;
  for (const NodePlan* node : plan.list_nodes()) {
    if (node->type == NodeType::relay && node->host_index == relay.host_index && node->index < relay.index) {
      offset += node->thread_count;
    }
  }
  const std::vector<std::uint32_t> cpus = list_cpus();
  if (offset + relay.thread_count > cpus.size()) return "";
  return fmt::format("worker_cpus = [{}]\n",
                     fmt::join(std::span(cpus).last(offset + relay.thread_count).first(relay.thread_count), ", "));
}

std::string format_peer_tables(const ClusterPlan& plan, const GroupPlan& group, const RelayPlan& relay) {
  std::string text;
  for (const RelayPlan& peer : group.relays) {
    if (peer.id == relay.id) continue;
    text += fmt::format(
        "\n[[peers]]\nid = {}\nheartbeat = {:?}\nreplication = {:?}\napi_url = {:?}\nmedia_address = {:?}\n",
        to_underlying(peer.id), to_string(plan.get_route(relay, peer.heartbeat_endpoint)),
        to_string(plan.get_route(relay, peer.replication_endpoint)), make_url(peer.api_endpoint),
        to_string(peer.media_address));
  }
  for (std::size_t id = 0; const WitnessPlan& witness : group.witnesses) {
    text += fmt::format("\n[[witnesses]]\nid = {}\naddress = {:?}\nmedia_address = {:?}\n", id++,
                        to_string(plan.get_route(relay, witness.endpoint)), to_string(witness.media_endpoint));
  }
  return text;
}

std::string format_voter_keys(const ClusterPlan& plan, const NodePlan& node) {
  return fmt::format("secret_file = \"cluster.secret\"\nruntime_directory = {:?}\nstate_directory = {:?}\n",
                     plan.get_runtime_directory(node).string(), plan.get_voter_state_directory(node).string());
}

std::string format_witness_config(const ClusterPlan& plan, const WitnessPlan& witness) {
  return fmt::format("{}\n[witness]\nlisten = [{:?}]\nmedia_address = {:?}\n\n[port]\n{}\n",
                     format_voter_keys(plan, witness), to_string(witness.endpoint), to_string(witness.media_endpoint),
                     format_port_keys(plan, witness, plan.groups[witness.groups.front()]));
}

std::string format_group_tables(const ClusterPlan& plan) {
  std::string text;
  for (const GroupPlan& group : plan.groups) {
    std::vector<std::string> urls;
    urls.reserve(group.relays.size());
    for (const RelayPlan& relay : group.relays) urls.push_back(make_url(relay.api_endpoint));
    text += fmt::format("\n[[groups]]\nid = {}\nsbc_prefixes = {}\napi_urls = {}\n", to_underlying(group.id),
                        format_prefixes(group.border_prefixes), urls);
    if (plan.groups.size() > 1)
      text += fmt::format("address = {:?}\n", to_string(group.virtual_endpoints.first_address));
  }
  return text;
}

std::string format_guard_config(const GroupPlan& group) {
  std::vector<std::string> interfaces;
  interfaces.reserve(group.relays.size());
  for (const RelayPlan& relay : group.relays) interfaces.push_back(get_bridge_port_name(relay.mac_address));
  return fmt::format(
      "secret_file = \"cluster.secret\"\n"
      "state_file = \"{}-guard.toml\"\ninterfaces = {}\n\n[[groups]]\nid = {}\nfirst_address = {:?}\naddress_count = "
      "{}\n",
      group.segment.name, interfaces, to_underlying(group.id), to_string(group.virtual_endpoints.first_address),
      group.virtual_endpoints.address_count);
}

// Each rtpengine has a loopback address of its own in the bridge's namespace.
Endpoint get_rtpengine_endpoint(const EnginePlan& engine) { return {Ipv4Address{0x7F010001} + engine.index, 2223}; }

CommandLine prepare_rtpengine_command(const ClusterPlan& plan, const EnginePlan& engine) {
  const Endpoint endpoint = get_rtpengine_endpoint(engine);
  // Instances that share a directory race to create its subdirectories, and the loser exits.
  const std::filesystem::path recording_directory = plan.get_recording_directory() / engine.name;
  std::filesystem::create_directories(recording_directory);
  return {"rtpengine",
          "--config-file=none",
          "--foreground",
          "--log-stderr",
          "--log-level=4",
          "--table=-1",
          "--interface=" + to_string(endpoint.address),
          "--listen-ng=" + to_string(endpoint),
          "--port-min=3000",
          "--port-max=32000",
          "--num-threads=4",
          "--recording-method=pcap",
          "--recording-dir=" + recording_directory.string()};
}

// `keys` are further keys of the root table.
std::string format_engine_config(const ClusterPlan& plan, const EnginePlan& engine, std::string_view keys) {
  std::string text = fmt::format("name = {:?}\nmedia_address = {:?}\ncapacity = {}\nprompt_directory = {:?}\n{}",
                                 engine.name, to_string(engine.media_address), engine.capacity,
                                 plan.get_prompt_directory().filename().string(), keys);
  for (const std::uint32_t group : engine.groups) {
    std::vector<std::string> relays;
    for (const RelayPlan& relay : plan.groups[group].relays)
      relays.push_back(to_string(plan.get_route(engine, relay.engine_endpoint)));
    text += fmt::format("\n[[groups]]\nid = {}\nrelays = {}\nweight = {}\n", group, relays,
                        plan.groups[group].get_engine_weight());
  }
  return text;
}

std::string format_agent_config(const ClusterPlan& plan, const EnginePlan& engine) {
  const Endpoint endpoint = get_rtpengine_endpoint(engine);
  const std::string keys =
      fmt::format("secret_file = \"cluster.secret\"\nlocal_address = {:?}\n", to_string(endpoint.address));
  return format_engine_config(plan, engine, keys) +
         fmt::format("\n[rtpengine]\nng = {:?}\nrecording_directory = {:?}\n", to_string(endpoint),
                     (plan.get_recording_directory() / engine.name).string());
}

// On the bridge it uses kernel sockets. The scenario's costs alone decide its load.
CommandLine prepare_native_engine_command(const ClusterPlan& plan, const EnginePlan& engine) {
  std::string text = format_engine_config(
      plan, engine,
      fmt::format("secret_file = \"cluster.secret\"\nruntime_directory = {:?}\nrecording_directory = {:?}\n"
                  "threads = {}\nrecording_buffer_mib = 8\ncodec_cost_scale = 0\nsession_log = {}\n"
                  "tick_interval_us = {}\n",
                  plan.get_runtime_directory(engine).string(), (plan.get_recording_directory() / engine.name).string(),
                  engine.thread_count, !plan.settings.is_interactive, select_tick_interval(plan, engine) / 1us));
  for (const std::uint32_t group : engine.groups) {
    if (!plan.uses_bridge())
      text += fmt::format("\n[[ports]]\n{}\n", format_port_keys(plan, engine, plan.groups[group]));
  }
  const std::filesystem::path config_path = plan.state_directory / (engine.name + ".toml");
  write_private_file(config_path, text);
  return {get_program_path("pomona-engine"), "--config", config_path};
}

CommandLine prepare_product_command(const ClusterPlan& plan, const NodePlan& node, const std::string& subcommand,
                                    std::string_view config) {
  const std::filesystem::path config_path = plan.state_directory / (node.name + ".toml");
  write_private_file(config_path, config);
  return {get_program_path("pomona"), subcommand, "--config", config_path};
}

}  // namespace

bool serves_lab_commands(const ClusterPlan& plan, const NodePlan& node) {
  if (node.type == NodeType::engine) return plan.scenario.cluster.engine_type == EngineType::reference;
  return node.type == NodeType::segment || node.type == NodeType::border;
}

std::string format_relay_config(const ClusterPlan& plan, const RelayPlan& relay) {
  const GroupPlan& group = plan.groups[relay.groups.front()];
  std::string text = fmt::format("group = {}\nid = {}\n{}", to_underlying(group.id), to_underlying(relay.id),
                                 format_voter_keys(plan, relay));
  // By default, release 0.3.0 polls if the host has a spare core, even one that it shares with other groups.
  if (plan.groups.size() > 1 && plan.settings.hosts.size() == 1 && !plan.has_spare_cores())
    text += "control_busy_poll_us = 0\n";
  text += fmt::format("\n[listen]\nheartbeat = {:?}\nreplication = {:?}\nengines = {:?}\n",
                      to_string(relay.heartbeat_endpoint), to_string(relay.replication_endpoint),
                      to_string(relay.engine_endpoint));
  text += format_peer_tables(plan, group, relay);
  text += fmt::format("\n[port]\n{}\n", format_port_keys(plan, relay, group));
  text += fmt::format("\n[media]\naddress = \"{}/{}\"\nworkers = {}\n", to_string(relay.media_address),
                      kMediaNetwork.length, relay.thread_count);
  text += format_worker_cpus(plan, relay);
  text += fmt::format("\n[virtual_endpoints]\nfirst_address = {:?}\naddress_count = {}\n",
                      to_string(group.virtual_endpoints.first_address), group.virtual_endpoints.address_count);
  text += format_group_tables(plan);
  if (plan.scenario.cluster.engines_per_failure_domain > 1) text += "\n[calls]\nreserve = \"largest_failure_domain\"\n";
  text += fmt::format("\n[api]\nlisten = {:?}\ntoken_file = \"api.token\"\n", to_string(relay.api_endpoint));
  if (!kLoopbackPrefix.contains(relay.api_endpoint.address)) text += "allow_plain_http = true\n";
  text += fmt::format("\n[ng]\nport = {}\nallowed_sources = {}\n", group.ng_endpoint.port,
                      format_prefixes({kClientPrefix, kBorderNetwork}));
  return text + plan.scenario.cluster.relay_config;
}

std::vector<CommandLine> prepare_node(const ClusterPlan& plan, const NodePlan& node) {
  if (node.type == NodeType::relay)
    return {
        prepare_product_command(plan, node, "relay", format_relay_config(plan, static_cast<const RelayPlan&>(node)))};
  if (node.type == NodeType::witness) {
    const auto& witness = static_cast<const WitnessPlan&>(node);
    return {prepare_product_command(plan, node, "witness", format_witness_config(plan, witness))};
  }
  if (!serves_lab_commands(plan, node)) {
    const EnginePlan& engine = plan.engines[node.index];
    if (plan.scenario.cluster.engine_type == EngineType::native) return {prepare_native_engine_command(plan, engine)};
    return {prepare_product_command(plan, node, "agent", format_agent_config(plan, engine)),
            prepare_rtpengine_command(plan, engine)};
  }
  std::vector<CommandLine> command_lines{{get_program_path("pomona-lab"), node.name.substr(0, node.name.find('-')),
                                          "--state-dir", plan.state_directory, "--index", std::to_string(node.index)}};
  if (node.type == NodeType::segment && plan.settings.network == NetworkType::xdp && plan.scenario.cluster.guard) {
    command_lines.push_back(prepare_product_command(plan, node, "guard", format_guard_config(plan.groups[node.index])));
  }
  return command_lines;
}

}  // namespace pomona::lab
