// Runs the engine protocol on real sockets: the control plane on the caller's event loop, and the media plane and the
// Application on a thread of their own.
#pragma once

#include <functional>
#include <thread>

#include "engine/control_plane.hpp"
#include "engine/media_loop.hpp"
#include "net/message_transport.hpp"

namespace pomona::engine {

struct RuntimeOptions {
  std::string secret;
  // The longest that a packet waits for the media thread.
  Duration tick_interval = 1ms;
  // The media thread runs `loop` once per tick, and the caller must not, so control messages wake no thread. Off by
  // default because TLS handshakes and large session batches then delay media. Set it where several engines share each
  // core. See journal/fleet.md.
  bool runs_loop_on_media_thread = false;
};

// All functions are called on the thread of `loop`.
class Runtime {
 public:
  // `loop` and `application` must outlive this object. Any transport may carry any group.
  Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options,
          std::vector<std::unique_ptr<Transport>> transports, Application& application);

  // These four are described in ControlPlane.
  void set_groups(GroupTable groups);
  void renew_incarnation();
  void limit_capacity(std::uint32_t capacity);
  void report_session_failure(const SessionAddress& address, const std::string& reason);

  // Asks all groups to move their calls, and calls `handle_left` once they have or Config::leave_timeout has passed.
  void leave_pool(std::function<void()> handle_left);

 private:
  struct Link {
    net::DialerId dialer{};
    std::optional<net::ConnectionId> connection;
  };

  void handle_open(net::ConnectionId connection, net::DialerId dialer);
  void handle_message(net::ConnectionId connection, Bytes bytes);
  void handle_close(net::ConnectionId connection, std::string_view reason);
  void handle_tick();
  std::optional<RelayAddress> find_relay(net::ConnectionId connection) const;

  void perform_effects();
  void perform_effect(RelayAddress relay, const Dial& effect);
  void perform_effect(RelayAddress relay, const Disconnect& effect);
  void perform_effect(RelayAddress relay, const proto::EngineMessage& message);

  ControlPlane control_plane_;
  MediaPlane media_plane_;
  MediaLoop media_loop_;
  Effects effects_;
  std::map<RelayAddress, Link> links_;
  std::uint64_t dialer_count_ = 0;
  bool is_leaving_ = false;
  std::function<void()> handle_left_;
  net::MessageTransport connections_;
  net::Timer timer_;
  std::jthread media_thread_;
};

}  // namespace pomona::engine
