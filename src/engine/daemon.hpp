#pragma once

#include "config/reader.hpp"
#include "engine/runtime.hpp"

namespace pomona::engine {

// What SIGHUP reloads.
struct ReloadedConfig {
  GroupTable groups;
  ClusterSecret secret;
};

using Reloader = std::function<Result<ReloadedConfig>()>;

// The result of `read_config` has the members `engine` and `secret`.
Reloader bind_reloader(const std::filesystem::path& path, auto read_config) {
  return [=] {
    return config::read_file(path, read_config).map([](const auto& config) {
      return ReloadedConfig{config.engine.groups, config.secret};
    });
  };
}

// Handles the signals of an engine's process. Those that arrive after its construction wait for run_until_stopped.
class Daemon {
 public:
  explicit Daemon(net::EventLoop& loop);
  ~Daemon();

  // Reports readiness to systemd and runs the loop. SIGHUP reloads the groups and rotates `secret`. SIGTERM or SIGINT
  // asks the relays to move the calls, and returns once they have; a second one skips that wait.
  void run_until_stopped(Runtime& runtime, const ClusterSecret& secret, const Reloader& reload_config);

 private:
  struct Signals;

  net::EventLoop& loop_;
  std::unique_ptr<Signals> signals_;
};

}  // namespace pomona::engine
