#include "witness/command.hpp"

#include <systemd/sd-daemon.h>

#include "common/signal_waiter.hpp"
#include "witness/server.hpp"

namespace pomona::witness {
namespace {

void reload_secret(const std::string& config_path, const ClusterSecret& secret) {
  const Result<Config> config = config::read_file(config_path, read_config);
  const Result<> result = config.and_then([&](const Config& value) { return secret.check_rotation(value.secret); });
  if (!result) return spdlog::error("event=reload_failed reason={:?}", result.error());
  secret.rotate_to(config->secret);
  spdlog::info("event=reloaded {}", format_secret_ids(secret));
}

void run_witness(const std::string& config_path) {
  const Config config = get_value_or_throw(config::read_file(config_path, read_config));
  port::reserve_descriptor_table();
  const SignalWaiter signals({SIGTERM, SIGINT, SIGHUP});
  const net::LoggingScope logging(config.log_level);
  const Server server(config.server, config.secret);
  spdlog::info("event=started state_directory={:?}", config.server.directories.state.string());
  sd_notify(0, "READY=1");
  for (int signal_number = 0; signal_number != SIGTERM && signal_number != SIGINT;) {
    signal_number = signals.wait_for_signal(1h);
    if (signal_number == SIGHUP) reload_secret(config_path, config.secret);
  }
}

}  // namespace

void add_witness_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("witness", "Vote in relay groups, and journal their calls. SIGHUP reloads the secret");
  const CLI::Option* config = command->add_option("-c,--config", "Configuration file")->type_name("FILE")->required();
  command->callback([config] { run_witness(config->as<std::string>()); });
}

}  // namespace pomona::witness
