#include "agent/command.hpp"

#include "agent/agent.hpp"
#include "engine/daemon.hpp"
#include "port/descriptor.hpp"
#include "witness/server.hpp"

namespace pomona::agent {
namespace {

// For the tunnel ports, the relay connections and the event loops.
constexpr std::size_t kFixedDescriptorCount = 256;

void reserve_descriptors(std::uint32_t capacity) {
  const std::size_t required_count = kPartyCount * capacity + kFixedDescriptorCount;
  if (const std::size_t limit = port::reserve_descriptor_table(); limit <= required_count) {
    throw std::runtime_error(fmt::format("capacity {} needs more than {} file descriptors, but RLIMIT_NOFILE is {}",
                                         capacity, required_count, limit));
  }
}

void run_agent(const std::string& config_path) {
  const Config config = get_value_or_throw(config::read_file(config_path, read_config));
  reserve_descriptors(config.engine.capacity);
  const net::LoggingScope logging(config.log_level);
  net::EventLoop loop;
  engine::Daemon daemon(loop);
  std::optional<witness::Server> witness_server;
  if (config.witness_server) witness_server.emplace(*config.witness_server, config.secret);
  Agent agent(loop, config);
  spdlog::info("event=started engine={:?} capacity={} kernel_forwarding={}", config.engine.name, config.engine.capacity,
               agent.has_kernel_forwarding());
  daemon.run_until_stopped(agent.get_runtime(), config.secret, engine::bind_reloader(config_path, read_config));
}

}  // namespace

void add_agent_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("agent", "Put an unmodified rtpengine behind the relays as an engine");
  const auto config_path = std::make_shared<std::string>("/etc/pomona/agent.toml");
  command->add_option("-c,--config", *config_path, "Configuration file")->capture_default_str();
  command->callback([config_path] { run_agent(*config_path); });
}

}  // namespace pomona::agent
