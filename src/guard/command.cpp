#include "guard/command.hpp"

#include <bpf/libbpf.h>
#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>

#include "guard/kernel_guard.hpp"
#include "net/logging.hpp"

#include "common/signal_waiter.hpp"

namespace pomona::guard {
namespace {

// Runs until SIGINT or SIGTERM arrives.
void run_guard(const GuardConfig& config, const SignalWaiter& signals) {
  KernelGuard guard(config);
  spdlog::info("event=guard_started interfaces={} groups={}", config.interfaces.size(), config.groups.size());
  if (!config.cluster_secret) spdlog::warn("event=guard_tags_unverified reason=\"secret_file is not set\"");
  sd_notify(0, "READY=1");

  std::map<GroupId, std::uint64_t> logged_drop_counts;
  std::uint64_t logged_invalid_tag_count = 0;
  std::uint64_t logged_other_group_count = 0;
  while (true) {
    const int signal_number = signals.wait_for_signal(1s);
    if (signal_number == SIGINT || signal_number == SIGTERM) break;
    if (signal_number == SIGHUP) {
      spdlog::error("event=reload_failed reason=\"the guard reads its configuration only at its start\"");
    }
    guard.restore_filters();
    if (const std::uint64_t count = guard.get_invalid_tag_count();
        std::exchange(logged_invalid_tag_count, count) != count) {
      spdlog::error("event=guard_invalid_tags frames={} reason=\"announcements do not match secret_file\"", count);
    }
    if (const std::uint64_t count = guard.get_other_group_count();
        std::exchange(logged_other_group_count, count) != count) {
      spdlog::error("event=guard_other_group frames={} reason=\"announcements do not match groups.id\"", count);
    }
    for (const GuardedGroup& group : config.groups) {
      const GroupState state = guard.get_group_state(group.id);
      if (std::exchange(logged_drop_counts[group.id], state.drop_count) == state.drop_count) continue;
      spdlog::info("event=guard_drops group={} epoch={} frames={}", to_underlying(group.id), state.epoch,
                   state.drop_count);
    }
  }
  spdlog::info("event=guard_stopped filters=installed");
}

void run_command(const std::string& config_path, bool removes_filters) {
  const GuardConfig config = get_value_or_throw(config::read_file(config_path, read_guard_config));
  const SignalWaiter signals({SIGINT, SIGTERM, SIGHUP});
  const net::LoggingScope logging;
  // libbpf prints expected results, such as an absent filter, as errors. Real failures become exceptions.
  libbpf_set_print(nullptr);
  removes_filters ? remove_filters(config) : run_guard(config, signals);
}

}  // namespace

void add_guard_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("guard", "Drop frames of old epochs on a Linux bridge's relay ports");
  CLI::Option* config_path = command->add_option("-c,--config", "Configuration file")->type_name("FILE")->required();
  CLI::Option* remove =
      command->add_flag("--remove")->description("Remove the filters, which otherwise outlive the process, and exit");
  command->callback([=] { run_command(config_path->as<std::string>(), remove->count() != 0); });
}

}  // namespace pomona::guard
