#pragma once

#include "control/controller.hpp"
#include "dataplane/dataplane.hpp"
#include "failover/coordinator.hpp"
#include "relay/coordinator_inputs.hpp"
#include "tests/simulation/environment.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::simulation {

using ResponseHandler = std::function<void(const control::Response&)>;

// A relay's production state machines, with their default timers, joined by simulated threads as src/relay joins them
// by real ones.
class RelayProcess final : public Process, private control::Effects {
 public:
  // The latest process on each relay host.
  using RelayTable = std::vector<RelayProcess*>;

  RelayProcess(Environment& environment, const RelayTable& relays, std::size_t group, std::size_t relay_index);

  failover::Member get_member() const { return member_; }
  control::Status get_status() const { return controller_.get_status(); }
  const std::vector<control::Event>& get_events() const { return events_; }
  void stall_control_thread(Duration duration) { control_thread_.stall_thread(duration); }
  void stall_worker(std::size_t worker_index, Duration duration);
  // Returns the index of the stalled thread.
  std::size_t stall_random_thread(Duration duration);
  // The same in the middle of a poll.
  std::size_t preempt_random_thread(Duration duration);

  void submit_request(const control::Request& request, const ResponseHandler& handle_response);
  void request_switchover();

  // Both return the new connection, which this relay's side learns of in order with its messages.
  std::shared_ptr<Connection> connect_to_peer(RelayProcess& peer);
  std::shared_ptr<Connection> accept_engine(Connection::End engine_end);

  // A worker is preempted for this long around the time at which it applies the next change of role.
  std::optional<Duration> role_change_preemption;
  // The engine of each ExpectRepin.
  std::vector<EngineIndex> held_engines;

 private:
  Duration poll_heartbeat_thread();
  Duration poll_control_thread();
  Duration poll_worker(std::size_t worker_index);
  TimePoint read_worker_clock();
  void send_transmitted_frames();
  void wake_workers();
  void receive_heartbeat(const std::string& payload);

  void send_to_peer(RelayId peer, std::string message) override;
  void send_to_engine(control::ConnectionId connection, std::string message) override;
  void send_to_dataplane(dataplane::Command command) override;
  void send_response(control::RequestId request, control::Response response) override;
  void report_progress(failover::Progress progress) override;
  void report_event(control::Event event) override;

  Environment& environment_;
  const RelayTable& relays_;
  std::size_t group_;
  failover::Member member_;
  // For how long the running worker was preempted after its latest clock sample.
  Duration transmit_delay_{};
  bool is_starting_poll_ = false;
  port::MemoryPort port_;
  dataplane::Dataplane dataplane_;
  failover::Coordinator coordinator_;
  control::Controller controller_;
  // The heartbeat thread, the control thread, then the workers.
  std::deque<Thread> threads_;
  Thread& heartbeat_thread_;
  Thread& control_thread_;

  Epoch epoch_{};
  TimePoint control_progress_time_;
  relay::HealthMonitor health_monitor_;
  std::map<RelayId, std::shared_ptr<Connection>> peer_connections_;
  std::vector<std::shared_ptr<Connection>> engine_connections_;
  std::vector<ResponseHandler> response_handlers_;
  std::vector<control::Event> events_;
};

}  // namespace pomona::simulation
