// Runs the engine protocol on real sockets: the control plane on the caller's event loop, and the media plane and the
// Application of each shard on a thread of their own.
#pragma once

#include <deque>
#include <functional>
#include <thread>

#include "common/cluster_secret.hpp"
#include "engine/media_loop.hpp"
#include "engine/relay_links.hpp"
#include "engine/shard_router.hpp"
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

// What one media thread serves. See ShardSet.
struct Shard {
  // Each shard has as many, in the same order. Any transport may carry any group.
  std::vector<std::unique_ptr<Transport>> transports;
  Application& application;
};

// All functions are called on the thread of `loop`.
class Runtime final : private RelayLinks::Io {
 public:
  // `loop` and the applications must outlive this object, and `loop` must not run afterwards. There are 1 to
  // kMaxShardCount shards.
  Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options, std::vector<Shard> shards);
  Runtime(net::EventLoop& loop, const Config& config, const RuntimeOptions& options,
          std::vector<std::unique_ptr<Transport>> transports, Application& application);

  // These three are described in ControlPlane.
  void set_groups(GroupTable groups);
  void renew_incarnation();
  void limit_capacity(std::uint32_t capacity);

  // Asks all groups to move their calls, and calls `handle_left` once they have or Config::leave_timeout has passed.
  void leave_pool(std::function<void()> handle_left);

 private:
  struct MediaThread {
    MediaThread(const Config& config, const RuntimeOptions& options, Shard shard)
        : plane(config.media_address, options.secret, shard.application),
          loop(plane, std::move(shard.transports), options.tick_interval) {}

    MediaPlane plane;
    MediaLoop loop;
    // Collects the commands of one submit_commands call.
    std::vector<MediaCommand> commands;
  };

  void run_media_thread(const std::stop_token& stop_token, std::size_t index, net::EventLoop& loop, bool runs_loop);
  LinkMailbox& get_link_mailbox() { return media_threads_.front().plane.get_link_mailbox(); }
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
  void send_datagram(LinkDatagram datagram) override { get_link_mailbox().outgoing.push(datagram); }
  void submit_commands(std::vector<MediaCommand>& commands) override;
  std::size_t get_queued_command_count() override;

  ControlPlane control_plane_;
  ShardSet shard_set_;
  ShardRouter router_;
  std::deque<MediaThread> media_threads_;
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
  std::vector<std::jthread> threads_;
};

}  // namespace pomona::engine
