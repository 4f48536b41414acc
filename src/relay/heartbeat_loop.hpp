// The heartbeat thread: runs failover::Coordinator between the peers, etcd and the relay's other threads.
#pragma once

#include "api/backend.hpp"
#include "dataplane/dataplane.hpp"
#include "failover/coordinator.hpp"
#include "relay/coordinator_inputs.hpp"
#include "relay/heartbeat_sockets.hpp"
#include "relay/shared_value.hpp"

namespace pomona::relay {

// When a relay that is leaving its group may exit.
enum class ExitCondition : std::uint8_t {
  // No peer depends on it, or none can replace it. In the second case the call table is lost.
  no_dependent_peer,
  // Also, the view lists only other relays. So the last holder of the table stays, even if all relays leave at once.
  unlisted,
};

class HeartbeatLoop {
 public:
  // Called on the heartbeat thread. Neither may block.
  struct ControlThread {
    std::function<void(failover::Assignment)> post_assignment;
    std::function<TimePoint()> get_progress_time;
  };

  HeartbeatLoop(const RelayConfig& config, MacAddress media_mac, dataplane::Dataplane& dataplane,
                ControlThread control_thread);

  // The body of the thread.
  void run(const std::stop_token& stop_token);

  // For the control thread.
  void post_progress(failover::Progress progress);

  // The rest is for any thread.
  // If this thread is late, tells the peers that the process runs. A scheduling stall usually stops one CPU and a crash
  // stops all, so each thread that calls it makes a false takeover less likely. Never blocks.
  void send_due_keepalives();
  void post_epoch_hint(Epoch epoch);
  // Applies the peers of `config`.
  void post_config(const RelayConfig& config);
  void request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler);
  void recover_group(api::ResponseHandler handler);
  // Calls `handler` once `condition` holds. A later call replaces both.
  void leave_group(ExitCondition condition, std::function<void()> handler);
  TimePoint get_progress_time() const { return progress_time_.load(std::memory_order_relaxed); }
  failover::Status get_status() const { return status_.load(); }

 private:
  // Returns the time of the next iteration, unless an input arrives first.
  TimePoint run_iteration();
  void handle_datagram(Bytes datagram);
  void update_health(TimePoint now);
  void publish_status(TimePoint now);
  bool can_exit() const;
  // Returns the refusal, or nothing if the switchover has started.
  std::optional<control::Response> start_switchover(std::optional<RelayId> successor);

  dataplane::Dataplane& dataplane_;
  const ControlThread control_thread_;
  const failover::Config config_;
  const failover::HeartbeatCodec keepalive_codec_{config_.cluster_secret};
  net::EventLoop loop_;
  failover::Coordinator coordinator_;
  HeartbeatSockets sockets_;
  etcd::Client view_store_;
  HealthMonitor health_monitor_;

  Epoch epoch_{};
  failover::Health health_ = failover::Health::healthy;
  api::ResponseHandler switchover_handler_;
  ExitCondition exit_condition_{};
  std::function<void()> leave_handler_;
  net::LogThrottle invalid_heartbeat_log_throttle_;
  TimePoint next_status_time_;

  std::atomic<TimePoint> progress_time_;
  std::atomic<TimePoint> keepalive_time_ = TimePoint::max();
  SharedValue<failover::Status> status_;
  SharedValue<failover::Progress> log_progress_;
  // Used by the control thread only: the last progress that it posted, without the lags.
  failover::Progress posted_progress_;
};

}  // namespace pomona::relay
