// The control thread's state machine (docs/design/architecture.md). No I/O and no clock.
#pragma once

#include <deque>
#include <optional>

#include "control/calls/acceptance_queue.hpp"
#include "control/calls/call_service.hpp"
#include "control/calls/sync_queue.hpp"
#include "control/endpoints/outage_monitor.hpp"
#include "control/engines/engine_outbox.hpp"
#include "control/engines/engine_supervisor.hpp"
#include "control/engines/repin_window.hpp"
#include "control/table/tentative_changes.hpp"
#include "replication/replica.hpp"

namespace pomona::control {

// Pass it any number of inputs, then call poll: everything since the previous poll becomes one log entry, so batches
// grow with load and need no timer.
class Controller {
 public:
  // `effects` must outlive the controller.
  Controller(Config config, Effects& effects);

  void handle_assignment(const failover::Assignment& new_assignment, TimePoint now);
  void handle_request(RequestId id, Request request, TimePoint now);
  // Like handle_request for each, but their cache misses overlap. It moves from `requests`.
  void handle_requests(std::span<std::pair<RequestId, Request>> requests, TimePoint now);
  // Returns whether the caller should keep requests queued, because a re-pin needs the thread. They would overtake
  // the recording reports that wait for it.
  bool defers_requests(TimePoint now) const;
  // Ignores ControlDatagram and HigherEpochSeen, which are for the ng front end and the coordinator.
  void handle_dataplane_event(const dataplane::Event& event, TimePoint now);

  // The outgoing connection to `peer` was established or replaced.
  void handle_peer_connection(failover::VoterId peer) { replica_.handle_connected(peer); }
  // After an error from either of these two, close the connection.
  Result<> handle_peer_message(std::string_view message, TimePoint now);
  Result<> handle_engine_message(ConnectionId connection, std::string_view message, TimePoint now);
  void handle_engine_disconnection(ConnectionId connection);
  // The engine has worked on a backlog of `connection`.
  void handle_engine_progress(ConnectionId connection) { engine_links_.handle_backlog_progress(connection); }

  // `body` has passed ClaimAuthenticator::verify_payload.
  Result<> handle_claim_datagram(Bytes body, TimePoint now);

  // Runs timers, appends the log entry and releases what has committed. Call it after each batch of inputs, and again
  // no later than the time that it returns.
  TimePoint poll(TimePoint now);

  // Replaces Config::group_prefixes and Config::group_addresses.
  void set_groups(std::vector<GroupPrefix> prefixes, std::map<GroupId, Ipv4Address> addresses = {});
  void set_sbc_limits(const std::vector<SbcLimit>& limits) { state_.get_sbc_limiter().set_limits(limits, get_table()); }
  // Takes the result of Dataplane::measure_load.
  void record_packet_load(double load, bool is_confirmed) {
    packet_admission_.record_load(load, is_confirmed, get_table().get_packet_rate());
  }
  const PacketStatus& get_packet_status() const { return packet_admission_.get_status(); }
  replication::LogIndex get_last_log_index() const { return replica_.get_last_index(); }
  const replication::Replica& get_replica() const { return replica_; }
  Status get_status() const;
  const rules::RuleTable& get_table() const { return state_.get_table(); }

 private:
  // Exists in the active role, once the table has the whole log.
  struct ActiveState {
    explicit ActiveState(Controller& owner);

    TokenGenerator tokens;
    EngineSessions sessions;
    SyncQueue unsynced_responses;
    AcceptanceQueue acceptances;
    TentativeChanges tentative_changes;
    OutageMonitor outages;
    ClaimService claims;
    rules::Revision committed_revision = 0;
    bool inherits_direct_calls = false;
    // What arrived during a switchover and would change the table. It is handled if the switchover is canceled.
    // Also the recording reports that wait for a re-pin.
    std::deque<std::pair<ConnectionId, proto::EngineMessage>> deferred_messages;
  };

  // Exists while this relay may execute commands: like ActiveState, except while it hands over.
  struct Executor {
    CallService calls;
    EngineSupervisor engines;
    std::vector<dataplane::MappingProposal> deferred_proposals;
    TimePoint capacity_refusal_time = TimePoint::min();
  };

  void step_down();
  // Starts to act as the active, if the replica allows it.
  void start_serving(TimePoint now);
  void update_executor();
  void advance_time(TimePoint now);
  void update_dataplane_role(TimePoint now);
  void update_drained_engines();
  replication::Message::EngineCoverage get_engine_coverage() const;
  // Returns failover::Progress::has_engine_shortage.
  bool has_engine_shortage(TimePoint now) const;
  Duration get_probe_interval() const;
  Duration get_round_interval() const;
  void run_round(TimePoint now);
  void supervise_engines(TimePoint now);
  // These two are for the time in which the previous active may not be fenced.
  void check_fence(TimePoint now);
  bool is_fence_overdue(TimePoint now) const;
  // Returns `assignment`, without its switchover if that has to wait.
  failover::Assignment defer_switchover(failover::Assignment assignment);
  void confirm_switchover_if_due(TimePoint now);
  TimePoint get_repin_batch_time() const;
  void append_repin_batch(TimePoint now);
  void commit_mapping(const dataplane::MappingProposal& proposal);
  void commit_deferred_mappings(TimePoint now);

  // These are in controller_messages.cpp.
  Result<> dispatch_engine_message(ConnectionId connection, proto::EngineMessage& message);
  bool has_repin_priority(TimePoint now) const;
  void dispatch_deferred_messages(std::size_t max_count = SIZE_MAX);

  // These are in controller_claims.cpp.
  void handle_candidate(const dataplane::CandidateHeard& report);
  // Tries `request` again when its claims have made progress.
  void suspend_request(const WaitingRequest& request);
  FleetStatus get_fleet_status() const;

  // These are in controller_requests.cpp.
  // Answers or executes the request, unless it should wait; returns false then.
  bool try_request(const WaitingRequest& request, TimePoint now);
  // Adds `pending` to the open transaction.
  void submit_response(PendingResponse pending);
  void decide_tentative_changes(TimePoint now);
  std::optional<std::string> find_final_refusal(const rules::Rule& rule, TimePoint now) const;
  // Sends the committed responses that wait for nothing else.
  void release_responses(TimePoint now);
  // Returns the response to a setup while no new call could be kept through a failure.
  std::optional<Response> find_durability_refusal() const;
  std::string describe_sync_failure() const;
  bool is_refusal_transient(Outcome outcome, TimePoint now);
  void retry_waiting_requests(TimePoint now);
  Response make_redirect() const;

  bool has_committed_transaction() const;
  void append_transaction(TimePoint now);
  bool defers_entries(TimePoint now);
  void send_peer_messages(TimePoint now);
  void release_transaction(Transaction& transaction, TimePoint now);
  // Also starts the drain of the endpoints that they release.
  void release_dataplane_commands(Transaction& transaction);
  void report_event(Event event);
  // `transaction` has committed.
  void report_ended_calls(Transaction& transaction, bool is_on_active);

  Config config_;
  Effects& effects_;
  Counters counters_;
  PacketAdmission packet_admission_{config_};
  ResponseQueue responses_{config_, effects_};
  ReplicatedTable state_{config_, responses_};
  replication::Replica replica_{config_.replication, state_};
  EngineOutbox engine_outbox_{effects_};
  EngineLinks engine_links_{config_, state_, engine_outbox_, effects_};
  // Observes the engines while the data plane is not active. Its verdicts have no effect until a takeover.
  placement::HealthMonitor standby_health_{config_.engine_health};
  RepinWindow repin_window_;
  bool is_repin_batch_deferred_ = false;
  // See SetRole::election_time. After a start from disk it can be in the future, and media then waits for it.
  TimePoint election_time_;
  // Of the last step that has loaded the journal.
  TimePoint load_time_ = TimePoint::min();
  // By the entries that this relay has applied as a new active, or left uncommitted as a former one. Each has the index
  // whose commit confirms it.
  std::deque<std::pair<replication::LogIndex, EndedCall>> uncommitted_ended_calls_;
  // When the data plane last became active.
  TimePoint activation_time_;
  std::unique_ptr<ActiveState> active_;
  std::unique_ptr<Executor> executor_;

  failover::Assignment assignment_;
  GroupClock group_clock_;
  failover::Progress progress_;
  dataplane::SetRole dataplane_role_;
  // As last sent to the data plane.
  std::vector<EngineIndex> drained_engines_;
  Epoch last_served_epoch_{};
  std::deque<Transaction> uncommitted_transactions_;
  TimePoint commit_notice_time_;
  // For the entries after `sent_index_`.
  TimePoint send_deadline_ = TimePoint::max();
  replication::LogIndex sent_index_ = 0;
  std::size_t uncommitted_response_count_ = 0;
  // Executed since the last log entry.
  std::size_t entry_request_count_ = 0;
  std::deque<WaitingRequest> waiting_requests_;
  // The last time at which this relay was not an active with a durability refusal.
  TimePoint standby_loss_time_;

  TimePoint poll_time_;
  TimePoint next_round_time_;
  std::uint64_t last_probe_ = 0;
  // The first probe sent from the virtual IPs in this epoch. An answer to it shows that the guard knows the epoch.
  std::uint64_t first_active_probe_ = 0;
  std::optional<std::uint64_t> switchover_barrier_;
  // Starts a switchover at deferral_end_time_. No call moves until then.
  std::optional<failover::Assignment> deferred_assignment_;
  GroupTime deferral_end_time_{};
  TimePoint switchover_confirmation_time_ = TimePoint::max();
};

}  // namespace pomona::control
