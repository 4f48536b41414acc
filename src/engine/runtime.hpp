// Runs the engine protocol on real sockets: the control plane on the caller's event loop, and the media plane and the
// Application on a thread of their own.
#pragma once

#include <functional>
#include <thread>

#include "common/cluster_secret.hpp"
#include "engine/media_loop.hpp"
#include "engine/relay_links.hpp"
#include "net/message_transport.hpp"

namespace pomona::engine {

struct RuntimeOptions {
  ClusterSecret secret;
  // The longest that a packet waits for the media thread.
  Duration tick_interval = 1ms;
  // The media thread runs `loop` once per tick, and the caller must not, so control messages wake no thread. Off by
  // default because TLS handshakes and large session batches then delay media. Set it where several engines share each
  // core. See journal/fleet.md.
  bool runs_loop_on_media_thread = false;
};

// All functions are called on the thread of `loop`.
class Runtime final : private RelayLinks::Io {
 public:
  // `loop` and `application` must outlive this object, and `loop` must not run afterwards. Any transport may carry any
  // group.
  Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options,
          std::vector<std::unique_ptr<Transport>> transports, Application& application);

  // These three are described in ControlPlane.
  void set_groups(GroupTable groups);
  void renew_incarnation();
  void limit_capacity(std::uint32_t capacity);

  // Asks all groups to move their calls, and calls `handle_left` once they have or Config::leave_timeout has passed.
  void leave_pool(std::function<void()> handle_left);

 private:
  void handle_open(net::ConnectionId id, net::DialerId dialer);
  void handle_tick();
  void handle_results(const std::vector<SessionResult>& results);
  // Called on the media thread.
  void signal_datagrams(net::EventLoop& loop);
  // Follows every input.
  void poll_links();

  void start_dialing(RelayAddress relay) override;
  void stop_dialing(RelayAddress relay) override;
  void send_frame(net::ConnectionId id, std::string frame) override { connections_.send_message(id, to_bytes(frame)); }
  void close_connection(net::ConnectionId id) override { connections_.close_connection(id); }
  void send_datagram(LinkDatagram datagram) override { media_plane_.get_link_mailbox().outgoing.push(datagram); }
  void submit_commands(std::vector<MediaCommand>& commands) override { media_loop_.submit_commands(commands); }
  std::size_t get_queued_command_count() override { return media_loop_.get_queued_command_count(); }

  ControlPlane control_plane_;
  MediaPlane media_plane_;
  MediaLoop media_loop_;
  RelayLinks links_;
  std::atomic<bool> has_datagram_task_ = false;
  std::map<RelayAddress, net::DialerId> dialers_;
  std::uint64_t dialer_count_ = 0;
  bool is_leaving_ = false;
  std::function<void()> handle_left_;
  net::MessageTransport connections_;
  net::Timer timer_;
  TimePoint link_poll_time_ = TimePoint::max();
  net::Timer link_timer_;
  std::jthread media_thread_;
};

}  // namespace pomona::engine
