// The iterations of the heartbeat thread and the renewal thread. They have no I/O, so the simulation runs them too.
#pragma once

#include "failover/coordinator.hpp"
#include "relay/coordinator_inputs.hpp"

namespace pomona::relay {

class HeartbeatCore {
 public:
  // None may block. All but the last are called on the heartbeat thread.
  class Host {
   public:
    virtual ~Host() = default;
    virtual TimePoint get_control_progress_time() = 0;
    // Coordinator::handle_write_result must follow.
    virtual void start_vote_write(const failover::Vote& vote) = 0;
    virtual void send_control_datagram(const failover::Datagram& datagram) = 0;
    virtual void post_assignment(failover::Assignment assignment) = 0;
    virtual void report_notice(const failover::Notice& notice) = 0;
    virtual void report_recovery_result(const Result<>& /*result*/) {}
    virtual void report_invalid_datagram(Endpoint source, const std::string& reason) = 0;
    // On the renewal thread, which must also receive the reply.
    virtual void send_renewal_datagram(const failover::Datagram& datagram) = 0;
  };

  HeartbeatCore(const failover::Config& config, Duration stall_timeout, dataplane::Dataplane& dataplane,
                std::function<TimePoint()> read_clock, Host& host);

  // For the heartbeat thread. run_iteration returns the time of the next one, unless an input arrives first.
  failover::Coordinator& get_coordinator() { return coordinator_; }
  const failover::Coordinator& get_coordinator() const { return coordinator_; }
  void handle_datagram(Bytes datagram, failover::Route source);
  TimePoint run_iteration();

  // The same for the renewal thread, which keeps the lease while the heartbeat thread is late.
  void handle_renewal_datagram(Bytes datagram) { renewer_.handle_datagram(datagram); }
  TimePoint run_renewal_iteration();

 private:
  void update_health(TimePoint now);

  dataplane::Dataplane& dataplane_;
  const std::function<TimePoint()> read_clock_;
  Host& host_;
  failover::Coordinator coordinator_;
  HealthMonitor health_monitor_;
  failover::Health health_ = failover::Health::healthy;
  failover::LeaseRenewer renewer_;
  Epoch epoch_{};
};

}  // namespace pomona::relay
