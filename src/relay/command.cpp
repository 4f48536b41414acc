#include "relay/command.hpp"

#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>

#include "port/descriptor.hpp"
#include "relay/host_check.hpp"
#include "relay/relay.hpp"
#include "relay/secret_id_file.hpp"

#include "common/signal_waiter.hpp"

namespace pomona::relay {
namespace {

constexpr Duration kLeaveTimeout = 5s;
constexpr std::chrono::seconds kWatchdogInterval = 1s;

void reload_config(Relay& relay, const std::string& config_path) {
  const Result<RelayConfig> config = load_relay_config(config_path);
  const Result<> result = config.and_then([&](const RelayConfig& value) { return relay.reload_config(value); });
  if (!result) return spdlog::error("event=reload_failed reason={:?}", result.error());
  spdlog::info("event=reloaded {}", format_secret_ids(config->control.secret));
}

void run_relay(const std::string& config_path) {
  RelayConfig config = get_value_or_throw(load_relay_config(config_path));
  fit_workers_to_interface(config);
  SecretIdFile secret_ids(config.runtime_directory, config.failover.group, config.failover.self.relay);
  if (const Result<> result = secret_ids.check_secret(config.control.secret); !result) {
    throw std::runtime_error(result.error());
  }
  port::reserve_descriptor_table();
  const SignalWaiter signals({SIGTERM, SIGINT, SIGHUP});
  const net::LoggingScope logging(config.log_level);
  for (const std::string& warning : config.warnings) spdlog::warn("event=config_warning reason={:?}", warning);
  Relay relay(config);
  sd_notify(0, "READY=1");

  for (int signal_number = 0; signal_number != SIGTERM && signal_number != SIGINT;) {
    signal_number = signals.wait_for_signal(kWatchdogInterval);
    if (signal_number == SIGHUP) reload_config(relay, config_path);
    secret_ids.update_ids(config.control.secret, relay.has_calls());
    if (Clock::now() - kWatchdogInterval < relay.get_progress_time()) sd_notify(0, "WATCHDOG=1");
    if (signal_number != 0) continue;
    const bool has_left = relay.check_restart_due() && relay.leave_group(ExitCondition::unlisted, kWatchdogInterval);
    if (has_left || relay.check_outage_timeout()) {
      throw std::runtime_error(fmt::format(
          "port.interface: {:?} has a new index or MAC address, or fewer channels; the relay must be restarted",
          config.port.interface_name));
    }
  }

  sd_notify(0, "STOPPING=1");
  spdlog::info("event=stopping");
  if (!relay.leave_group(ExitCondition::no_dependent_peer, kLeaveTimeout)) spdlog::warn("event=handover_timeout");
}

}  // namespace

void add_relay_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("relay", "Run a relay. SIGTERM hands over first; SIGHUP reloads");
  const CLI::Option* config = command->add_option("-c,--config", "Configuration file")->type_name("FILE")->required();
  command->callback([config] { run_relay(config->as<std::string>()); });
}

}  // namespace pomona::relay
