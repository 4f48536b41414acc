#include "engine/runtime.hpp"

#include <spdlog/spdlog.h>

#include "common/random.hpp"

#include "common/engine_protocol.hpp"

namespace pomona::engine {
namespace {

// Only a media thread that has hung falls this far behind.
constexpr std::size_t kMaxQueuedCommandCount = 1 << 20;

}  // namespace

Runtime::Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options,
                 std::vector<std::unique_ptr<Transport>> transports, Application& application)
    : control_plane_(config, generate_random_integer()),
      media_plane_(config.media_address, options.secret, application),
      media_loop_(media_plane_, std::move(transports), options.tick_interval),
      connections_(loop, {.secret = options.secret, .purpose = kEngineTransportPurpose},
                   {.handle_open = [this](auto connection, auto dialer) { handle_open(connection, *dialer); },
                    .handle_message = std::bind_front(&Runtime::handle_message, this),
                    .handle_close = std::bind_front(&Runtime::handle_close, this)}),
      timer_(loop, [this] { handle_tick(); }) {
  timer_.schedule_every(ControlPlane::kTickInterval);
  handle_tick();
  media_thread_ =
      std::jthread([this, &loop, runs_loop = options.runs_loop_on_media_thread](const std::stop_token& stop_token) {
        media_loop_.run_ticks(stop_token, [&] {
          if (runs_loop) loop.run_ready_handlers(0s);
        });
      });
}

void Runtime::set_groups(GroupTable groups) {
  if (is_leaving_) return;
  control_plane_.set_groups(std::move(groups), Clock::now(), effects_);
  perform_effects();
}

void Runtime::renew_incarnation() {
  control_plane_.renew_incarnation(Clock::now(), effects_);
  perform_effects();
}

void Runtime::limit_capacity(std::uint32_t capacity) {
  control_plane_.limit_capacity(capacity, effects_);
  perform_effects();
}

void Runtime::report_session_failure(const SessionAddress& address, const std::string& reason) {
  control_plane_.report_session_failure(address, reason, effects_);
  perform_effects();
}

void Runtime::leave_pool(std::function<void()> handle_left) {
  handle_left_ = std::move(handle_left);
  set_groups({});
  is_leaving_ = true;
}

void Runtime::handle_open(net::ConnectionId connection, net::DialerId dialer) {
  const auto link = std::ranges::find(links_, dialer, [](const auto& entry) { return entry.second.dialer; });
  if (link == links_.end()) return;
  link->second.connection = connection;
  control_plane_.handle_connected(link->first, effects_);
  perform_effects();
}

void Runtime::handle_message(net::ConnectionId connection, Bytes bytes) {
  const std::optional<RelayAddress> relay = find_relay(connection);
  if (!relay) return;
  proto::RelayMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return handle_close(connection, "the relay sent a malformed message");
  }
  // Dropping the connection loses nothing, because the relay reconciles on the next one.
  if (media_loop_.get_queued_command_count() > kMaxQueuedCommandCount) {
    return handle_close(connection, "the command queue of the media thread is full");
  }
  control_plane_.handle_message(*relay, message, Clock::now(), effects_);
  perform_effects();
}

void Runtime::handle_close(net::ConnectionId connection, std::string_view reason) {
  const std::optional<RelayAddress> relay = find_relay(connection);
  if (!relay) return;
  spdlog::info("event=relay_disconnected relay={} reason={:?}", to_string(relay->endpoint), reason);
  links_.at(*relay).connection.reset();
  connections_.close_connection(connection);
  control_plane_.handle_disconnected(*relay);
}

void Runtime::handle_tick() {
  control_plane_.handle_tick(Clock::now(), effects_);
  perform_effects();
}

std::optional<RelayAddress> Runtime::find_relay(net::ConnectionId connection) const {
  for (const auto& [relay, link] : links_) {
    if (link.connection == connection) return relay;
  }
  return std::nullopt;
}

void Runtime::perform_effects() {
  media_loop_.submit_commands(effects_.media_commands);
  for (const RelayEffect& effect : effects_.relay_effects) {
    std::visit([&](const auto& body) { perform_effect(effect.relay, body); }, effect.body);
  }
  effects_.relay_effects.clear();
  if (handle_left_ && control_plane_.get_group_count() == 0) std::exchange(handle_left_, nullptr)();
}

void Runtime::perform_effect(RelayAddress relay, const Dial&) {
  const auto [link, is_new] = links_.try_emplace(relay, Link{net::DialerId{++dialer_count_}});
  if (is_new) connections_.add_dialer(link->second.dialer, relay.endpoint);
}

void Runtime::perform_effect(RelayAddress relay, const Disconnect&) {
  if (const auto link = links_.extract(relay)) connections_.remove_dialer(link.mapped().dialer);
}

void Runtime::perform_effect(RelayAddress relay, const proto::EngineMessage& message) {
  if (const auto& connection = links_.at(relay).connection) {
    connections_.send_message(*connection, to_bytes(message.SerializeAsString()));
  }
}

}  // namespace pomona::engine
