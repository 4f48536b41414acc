#include "agent/command.hpp"

#include <systemd/sd-daemon.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "agent/agent.hpp"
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

void reload_config(const std::filesystem::path& config_path, const ClusterSecret& secret, engine::Runtime& runtime) {
  const Result<Config> config = config::read_file(config_path, read_config);
  const Result<> result = config.and_then([&](const Config& value) { return secret.check_rotation(value.secret); });
  if (!result) return spdlog::error("event=reload_failed reason={:?}", result.error());
  secret.rotate_to(config->secret);
  runtime.set_groups(config->engine.groups);
  spdlog::info("event=groups_reloaded group_count={} {}", config->engine.groups.size(), format_secret_ids(secret));
}

void run_agent(const std::string& config_path) {
  const Config config = get_value_or_throw(config::read_file(config_path, read_config));
  reserve_descriptors(config.engine.capacity);
  const net::LoggingScope logging(config.log_level);
  net::EventLoop loop;
  boost::asio::signal_set signals(loop.get_context(), SIGHUP, SIGINT, SIGTERM);
  std::optional<witness::Server> witness_server;
  if (config.witness_server) witness_server.emplace(*config.witness_server, config.secret);
  Agent agent(loop, config);

  bool is_leaving = false;
  const std::function<void(boost::system::error_code, int)> handle_signal = [&](auto error, int signal_number) {
    if (error) return;
    signals.async_wait(handle_signal);
    if (signal_number == SIGHUP) return reload_config(config_path, config.secret, agent.get_runtime());
    if (std::exchange(is_leaving, true)) return loop.stop();
    spdlog::info("event=leaving");
    agent.get_runtime().leave_pool([&] { loop.stop(); });
  };
  signals.async_wait(handle_signal);
  spdlog::info("event=started engine={:?} capacity={} kernel_forwarding={}", config.engine.name, config.engine.capacity,
               agent.has_kernel_forwarding());
  sd_notify(0, "READY=1");
  loop.run();
}

}  // namespace

void add_agent_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("agent", "Put an unmodified rtpengine behind the relays as an engine");
  const auto config_path = std::make_shared<std::string>("/etc/pomona/agent.toml");
  command->add_option("-c,--config", *config_path, "Configuration file")->capture_default_str();
  command->callback([config_path] { run_agent(*config_path); });
}

}  // namespace pomona::agent
