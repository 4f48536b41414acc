#include "relay/command.hpp"

#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "relay/relay.hpp"

namespace pomona::relay {
namespace {

constexpr Duration kLeaveTimeout = 5s;
constexpr std::chrono::seconds kWatchdogInterval = 1s;

// Must precede the creation of every thread, so that all of them inherit the mask.
sigset_t block_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  // The reader of standard error may go away.
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

void reload_config(Relay& relay, const std::string& config_path) {
  const Result<> result =
      load_relay_config(config_path).and_then([&](const RelayConfig& config) { return relay.reload_config(config); });
  result ? spdlog::info("event=reloaded") : spdlog::error("event=reload_failed reason={:?}", result.error());
}

void run_relay(const std::string& config_path) {
  const Result<RelayConfig> config = load_relay_config(config_path);
  if (!config) throw std::runtime_error(config.error());
  const sigset_t signals = block_signals();
  const net::LoggingScope logging(config->log_level);
  Relay relay(*config);
  sd_notify(0, "READY=1");

  const timespec timeout{.tv_sec = kWatchdogInterval.count()};
  for (int signal_number = 0; signal_number != SIGTERM && signal_number != SIGINT;) {
    signal_number = sigtimedwait(&signals, nullptr, &timeout);
    if (signal_number == SIGHUP) reload_config(relay, config_path);
    if (Clock::now() - kWatchdogInterval < relay.get_progress_time()) sd_notify(0, "WATCHDOG=1");
  }

  sd_notify(0, "STOPPING=1");
  spdlog::info("event=stopping");
  if (!relay.leave_group(kLeaveTimeout)) spdlog::warn("event=handover_timeout");
}

}  // namespace

void add_relay_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("relay", "Run a relay. SIGTERM hands over first; SIGHUP reloads");
  const CLI::Option* config = command->add_option("-c,--config", "Configuration file")->type_name("FILE")->required();
  command->callback([config] { run_relay(config->as<std::string>()); });
}

}  // namespace pomona::relay
