#include "engine/daemon.hpp"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

namespace pomona::engine {
namespace {

void apply_config(const Result<ReloadedConfig>& config, const ClusterSecret& secret, Runtime& runtime) {
  const Result<> result = config.and_then([&](const auto& value) { return secret.check_rotation(value.secret); });
  if (!result) return spdlog::error("event=reload_failed reason={:?}", result.error());
  secret.rotate_to(config->secret);
  runtime.set_groups(config->groups);
  spdlog::info("event=groups_reloaded group_count={} {}", config->groups.size(), format_secret_ids(secret));
}

}  // namespace

struct Daemon::Signals : boost::asio::signal_set {
  using boost::asio::signal_set::signal_set;
};

Daemon::Daemon(net::EventLoop& loop)
    : loop_(loop), signals_(std::make_unique<Signals>(loop.get_context(), SIGHUP, SIGINT, SIGTERM)) {}

Daemon::~Daemon() = default;

void Daemon::run_until_stopped(Runtime& runtime, const ClusterSecret& secret, const Reloader& reload_config) {
  bool is_leaving = false;
  const std::function<void(boost::system::error_code, int)> handle_signal = [&](auto error, int signal_number) {
    if (error) return;
    signals_->async_wait(handle_signal);
    if (signal_number == SIGHUP) return apply_config(reload_config(), secret, runtime);
    if (std::exchange(is_leaving, true)) return loop_.stop();
    spdlog::info("event=leaving");
    runtime.leave_pool([this] { loop_.stop(); });
  };
  signals_->async_wait(handle_signal);
  sd_notify(0, "READY=1");
  loop_.run();
}

}  // namespace pomona::engine
