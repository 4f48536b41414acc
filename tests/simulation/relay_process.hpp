#pragma once

#include "dataplane/dataplane.hpp"
#include "relay/heartbeat_core.hpp"
#include "tests/simulation/control_thread.hpp"
#include "tests/simulation/journal_syncer.hpp"
#include "tests/support/memory_port.hpp"

namespace pomona::simulation {

// A relay's production state machines, with their default timers, joined by simulated threads as src/relay joins them
// by real ones.
class RelayProcess final : public Process, private relay::HeartbeatCore::Host {
 public:
  // The latest process on each relay host.
  using RelayTable = std::vector<RelayProcess*>;

  RelayProcess(Environment& environment, std::size_t group, std::size_t relay_index);

  failover::Member get_member() const { return member_; }
  ControlThread& get_control_thread() { return control_thread_; }
  control::Status get_status() { return control_thread_.get_controller().get_status(); }
  failover::Status get_failover_status() const { return coordinator_.get_status(); }
  dataplane::Counters get_dataplane_counters() const { return dataplane_.get_counters(); }
  const std::vector<control::Event>& get_events() const { return events_; }
  void stall_control_thread(Duration duration) { control_thread_.stall_thread(duration); }
  void stall_worker(std::size_t worker_index, Duration duration);
  // Returns the index of the stalled thread.
  std::size_t stall_random_thread(Duration duration);
  // The same in the middle of a poll.
  std::size_t preempt_random_thread(Duration duration);

  void submit_request(const control::Request& request, const ResponseHandler& handle_response) {
    control_thread_.submit_request(request, handle_response);
  }
  void request_switchover();
  // As `ctl recover` does.
  void request_recovery();
  // Returns whether its configuration or a view names that witness.
  bool needs_witness(HostIndex witness) const;
  // Applies Environment::omitted_witnesses.
  void reload_voters();
  // Applies the prefixes of Environment::sbcs.
  void reload_groups();
  // As SIGTERM does, but the process does not exit.
  void leave_group();

  // A worker is preempted for this long around the time at which it applies the next change of role.
  std::optional<Duration> role_change_preemption;
  // The engine of each ExpectRepin.
  std::vector<EngineIndex> held_engines;

 private:
  ControlThread::Outputs make_control_outputs();
  Duration poll_heartbeat_thread();
  Duration poll_worker(std::size_t worker_index);
  TimePoint read_worker_clock();
  void send_transmitted_frames();
  void wake_workers();
  void observe_command(const dataplane::Command& command);
  void record_mapping(LegSlot slot);
  void record_event(control::Event event);
  Endpoint get_renewal_endpoint() const { return {get_host_address(host), 1}; }

  TimePoint get_control_progress_time() override { return control_thread_.get_iteration().get_progress_time(); }
  void start_vote_write(const failover::Vote& vote) override;
  void send_control_datagram(const failover::Datagram& datagram) override;
  void post_assignment(failover::Assignment assignment) override;
  void report_notice(const failover::Notice& notice) override { scheduler.add_trace("host {}: {}", host, notice.text); }
  void report_recovery_result(const Result<>& result) override;
  void report_invalid_datagram(Endpoint source, const std::string& reason) override;
  void send_renewal_datagram(const failover::Datagram& datagram) override;

  Environment& environment_;
  std::size_t group_;
  failover::Member member_;
  // For how long the running worker was preempted after its latest clock sample.
  Duration transmit_delay_{};
  bool is_starting_poll_ = false;
  port::MemoryPort port_;
  dataplane::Dataplane dataplane_;
  relay::HeartbeatCore heartbeat_core_;
  failover::Coordinator& coordinator_ = heartbeat_core_.get_coordinator();
  Thread heartbeat_thread_;
  Thread renewal_thread_;
  ControlThread control_thread_;
  JournalSyncer journal_syncer_;
  std::deque<Thread> workers_;
  // All of the above.
  std::vector<Thread*> threads_{&heartbeat_thread_, &renewal_thread_, &control_thread_};

  // The last one that was posted to the control thread.
  failover::Assignment assignment_;
  std::vector<control::Event> events_;
};

}  // namespace pomona::simulation
