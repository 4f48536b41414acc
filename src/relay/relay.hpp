// One running relay: its threads and what connects them (journal/relay-threads.md).
#pragma once

#include <thread>

#include "api/server.hpp"
#include "ng/service.hpp"
#include "records/service.hpp"
#include "relay/control_loop.hpp"
#include "relay/heartbeat_loop.hpp"
#include "relay/interface_monitor.hpp"
#include "relay/interface_thread.hpp"

namespace pomona::relay {

class Relay final : private api::Backend {
 public:
  // Opens the port and the listeners and starts the threads. Throws std::runtime_error.
  explicit Relay(RelayConfig config);

  // Applies all of `config`, or none of it if a changed key needs a restart.
  Result<> reload_config(const RelayConfig& config);
  // Hands over or has this relay evicted. Returns false if `condition` does not hold after `timeout`; the relay then
  // goes on leaving.
  bool leave_group(ExitCondition condition, Duration timeout);
  // Returns whether only a new process can use the interface, and should start now. Call it periodically.
  bool check_restart_due();
  // Returns whether that restart cannot wait for a successor any longer. Call it after each check_restart_due.
  bool check_outage_timeout();
  // Returns the last time at which the slowest of the workers, the control thread and the heartbeat thread ran.
  TimePoint get_progress_time() const;
  bool has_calls() const { return control_.get_status().controller.call_count > 0; }

 private:
  void start_threads();
  // Corrects is_serving by `failover`, because the control thread's status is stale if that thread hangs.
  ControlStatus get_control_status(const failover::Status& failover) const;

  void submit_request(control::Request request, api::ResponseHandler handler) override;
  api::RelayStatus get_status() override;
  std::string collect_metrics() override;
  void find_records(std::string call_id, api::ResponseHandler handler) override;
  void request_switchover(std::optional<RelayId> successor, api::ResponseHandler handler) override;
  void recover_group(api::ResponseHandler handler) override;

  // As of start-up.
  // reload_config changes the secret, and control.group_prefixes, which no other thread reads here.
  RelayConfig config_;
  const std::unique_ptr<port::Port> port_;
  InterfaceMonitor interface_monitor_;
  dataplane::Dataplane dataplane_;
  InterfaceThread interface_thread_{*port_, dataplane_};
  records::Service records_;
  ControlLoop control_;
  HeartbeatLoop heartbeat_;
  ng::Service ng_service_;
  // A copy, because the API's threads may collect the metrics before the constructor of api_server_ has returned.
  std::atomic<std::int64_t> certificate_expiry_time_s_ = 0;
  api::Server api_server_;
  // Last, so that they stop before anything that they use is destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace pomona::relay
