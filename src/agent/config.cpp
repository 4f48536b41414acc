#include "agent/config.hpp"

#include "engine/config_reader.hpp"
#include "port/host_addresses.hpp"

namespace pomona::agent {

Config read_config(const config::Table& root) {
  Config result;
  auto& [engine, secret, log_level, adapter, rtpengine, uses_kernel_forwarding, witness_server] = result;
  engine = engine::read_config(root, config::kRequired);
  secret = config::read_cluster_secret(root);
  log_level = root.get_parsed("log_level", log_level, net::parse_log_level);
  adapter.prompt_directory = engine::read_prompt_directory(root);
  adapter.local_address = root.get_parsed("local_address", adapter.local_address, engine::parse_host_address);
  adapter.max_prepared_call_count = root.get_integer<std::uint32_t>("prepared_calls", adapter.max_prepared_call_count);
  adapter.max_slow_setup_count =
      root.get_integer<std::uint32_t>("max_slow_setups", adapter.max_slow_setup_count, {.minimum = 1});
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

std::vector<std::string> find_host_faults(const Config& config) {
  std::vector<std::string> faults = witness::find_host_faults(config.witness_server.value_or(witness::ServerConfig{}));
  const Result<> result = port::check_bind_address("media_address", config.engine.media_address);
  if (!result) faults.push_back(result.error());
  return faults;
}

}  // namespace pomona::agent
