#include "agent/config.hpp"

#include <set>

#include "common/engine_protocol.hpp"

namespace pomona::agent {
namespace {

Result<std::string> parse_name(std::string_view text) {
  if (text.empty() || text.size() > kMaxEngineNameSize)
    return make_error("expected 1 to {} bytes, got {:?}", kMaxEngineNameSize, text);
  return std::string(text);
}

Result<Ipv4Address> parse_host_address(std::string_view text) {
  Result<Ipv4Address> address = parse_ipv4_address(text);
  if (address == Ipv4Address{}) return make_error("expected one address of this host, got {:?}", text);
  return address;
}

engine::GroupTable read_groups(const config::Table& root) {
  engine::GroupTable groups;
  for (const config::Table& table : root.get_tables("groups")) {
    const auto id = table.get_integer<std::uint16_t>("id", config::kRequired);
    const std::vector<Endpoint> relays = table.get_parsed_list("relays", parse_endpoint);
    if (relays.empty() || std::set(relays.begin(), relays.end()).size() != relays.size()) {
      table.report_error("relays", "expected the engine endpoint of each relay of the group, once");
    }
    if (!groups.emplace(GroupId{id}, relays).second)
      table.report_error("id", fmt::format("group {} is listed twice", id));
  }
  if (groups.empty()) root.report_error("groups", "expected at least one [[groups]] table");
  return groups;
}

}  // namespace

Config read_config(const config::Table& root) {
  Config result;
  auto& [engine, secret, log_level, adapter, rtpengine, uses_kernel_forwarding, witness_server] = result;
  engine.name = root.get_parsed("name", config::kRequired, parse_name);
  engine.media_address = root.get_parsed("media_address", config::kRequired, parse_host_address);
  engine.capacity = root.get_integer<std::uint32_t>("capacity", config::kRequired, {.minimum = 1});
  engine.failure_domain = root.get_parsed("failure_domain", engine.failure_domain, parse_name);
  engine.max_served_group_count =
      root.get_integer<std::uint32_t>("max_served_groups", engine.max_served_group_count, {1, 64});
  engine.leave_timeout = root.get_duration("leave_timeout_s", engine.leave_timeout, {0s, 24h});
  engine.groups = read_groups(root);
  secret = config::read_cluster_secret(root);
  log_level = root.get_parsed("log_level", log_level, net::parse_log_level);
  adapter.prompt_directory = root.get_path("prompt_directory");
  if (std::error_code error;
      !adapter.prompt_directory.empty() && !std::filesystem::is_directory(adapter.prompt_directory, error)) {
    root.report_error("prompt_directory", fmt::format("{:?} is not a directory", adapter.prompt_directory.string()));
  }
  adapter.local_address = root.get_parsed("local_address", adapter.local_address, parse_host_address);
  adapter.max_prepared_call_count = root.get_integer<std::uint32_t>("prepared_calls", adapter.max_prepared_call_count);
  uses_kernel_forwarding = root.get_boolean("kernel_forwarding", uses_kernel_forwarding);
  adapter.health_timeout = root.get_duration("health_timeout_ms", adapter.health_timeout, {2ms, 10s});

  const config::Table table = root.get_table("rtpengine");
  rtpengine.ng_endpoint = table.get_parsed("ng", rtpengine.ng_endpoint, parse_endpoint);
  rtpengine.max_pending_command_count =
      table.get_integer<std::size_t>("max_pending_commands", rtpengine.max_pending_command_count, {1, 64});
  if (const std::filesystem::path directory = table.get_path("recording_directory"); !directory.empty()) {
    rtpengine.recording_directory = directory;
  }
  if (root.contains("witness")) witness_server = witness::read_server_config(root);
  return result;
}

}  // namespace pomona::agent
