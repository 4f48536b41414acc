// The heartbeat thread: runs HeartbeatCore between the voters, the vote file and the relay's other threads.
#pragma once

#include "api/backend.hpp"
#include "relay/heartbeat_core.hpp"
#include "relay/heartbeat_sockets.hpp"
#include "relay/relay_config.hpp"
#include "relay/shared_value.hpp"
#include "witness/vote_writer.hpp"

namespace pomona::relay {

using failover::ExitCondition;

class HeartbeatLoop final : private HeartbeatCore::Host {
 public:
  // Called on the heartbeat thread. Neither may block.
  struct ControlThread {
    std::function<void(failover::Assignment)> post_assignment;
    std::function<TimePoint()> get_progress_time;
  };

  HeartbeatLoop(const RelayConfig& config, MacAddress media_mac, dataplane::Dataplane& dataplane,
                ControlThread control_thread);

  // The bodies of the heartbeat thread and the renewal thread.
  void run(const std::stop_token& stop_token);
  void run_renewals(const std::stop_token& stop_token);

  // For the control thread.
  void post_progress(failover::Progress progress);

  // The rest is for any thread.
  void post_epoch_hint(Epoch epoch);
  // Applies the voters of `config`.
  void post_config(const RelayConfig& config);
  void request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler);
  void recover_group(api::ResponseHandler handler);
  // Calls `handler` once `condition` holds. A later call replaces both.
  void leave_group(ExitCondition condition, std::function<void()> handler);
  TimePoint get_progress_time() const { return progress_time_.load(std::memory_order_relaxed); }
  failover::Status get_status() const { return status_.load(); }
  // Returns the last time at which this relay was not an active without a lease.
  TimePoint get_lease_time() const { return lease_time_.load(); }

 private:
  // Returns the time of the next iteration, unless an input arrives first.
  TimePoint run_iteration();
  witness::VoteSocket::Handler make_datagram_handler();
  void publish_status(TimePoint now);
  // Returns the refusal, or nothing if the switchover has started.
  std::optional<control::Response> start_switchover(std::optional<RelayId> successor);

  TimePoint get_control_progress_time() override { return control_thread_.get_progress_time(); }
  void start_vote_write(const failover::Vote& vote) override { vote_writer_.start_write(vote); }
  void send_control_datagram(const failover::Datagram& datagram) override;
  void post_assignment(failover::Assignment assignment) override;
  void report_notice(const failover::Notice& notice) override;
  void report_recovery_result(const Result<>& result) override;
  void report_invalid_datagram(Endpoint source, const std::string& reason) override;
  void send_renewal_datagram(const failover::Datagram& datagram) override { renewal_sockets_.send_request(datagram); }

  const ControlThread control_thread_;
  // Moves to `vote_writer_`.
  witness::VoteFile vote_file_;
  net::EventLoop loop_;
  net::EventLoop renewal_loop_;
  HeartbeatCore core_;
  failover::Coordinator& coordinator_ = core_.get_coordinator();
  witness::VoteSocket listener_;
  RequestSockets request_sockets_;
  RequestSockets renewal_sockets_;
  witness::VoteWriter vote_writer_;

  api::ResponseHandler switchover_handler_;
  std::optional<RelayId> requested_successor_;
  api::ResponseHandler recovery_handler_;
  std::function<void()> leave_handler_;
  net::LogThrottle invalid_heartbeat_log_throttle_;
  TimePoint next_status_time_;

  std::atomic<TimePoint> progress_time_;
  std::atomic<TimePoint> lease_time_;
  SharedValue<failover::Status> status_;
  SharedValue<failover::Progress> log_progress_;
  // Used by the control thread only: the last progress that it posted, without the lags.
  failover::Progress posted_progress_;
};

}  // namespace pomona::relay
