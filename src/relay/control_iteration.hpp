// One iteration of the control thread's loop, and the state between iterations. It has no I/O and no clock of its own,
// so the daemon and the simulation run the same code.
#pragma once

#include <atomic>

#include "control/controller.hpp"
#include "dataplane/dataplane.hpp"
#include "relay/control_links.hpp"
#include "relay/journal_gate.hpp"
#include "relay/shared_value.hpp"

namespace pomona::relay {

struct ControlStatus {
  control::Status controller;
  RequestCounters requests;
  replication::JournalStatus journal;
  // Why the journal's disk copy does not follow; otherwise empty.
  std::string sync_error;
};

// What the control thread passes to the relay's other threads. None may block.
struct ControlOutputs {
  std::function<void(failover::Progress)> report_progress;
  std::function<void(Epoch)> report_higher_epoch;
  std::function<void(control::Event)> report_event;
  std::function<void(dataplane::ControlDatagram)> deliver_datagram;
  std::function<void(control::EndedCall)> report_call_end = [](const control::EndedCall&) {};
};

class ControlIteration final : public api::CallBackend, private control::Effects {
 public:
  ControlIteration(const control::Config& config, dataplane::Dataplane& dataplane, ControlIo& io,
                   ControlOutputs outputs, TimePoint now);

  // The next four are for the control thread.
  // Returns the time of the next iteration, unless an input arrives first.
  TimePoint run_iteration();
  void handle_assignment(const failover::Assignment& assignment);
  control::Controller& get_controller() { return controller_; }
  // Takes the inputs from the connections.
  ControlLinks& get_links() { return links_; }

  // The rest is for any thread.
  void submit_request(control::Request request, api::ResponseHandler handler) override;
  void post_datagram(dataplane::ControlDatagram datagram) { datagrams_.push_item(std::move(datagram)); }
  TimePoint get_progress_time() const { return progress_time_.load(std::memory_order_relaxed); }
  ControlStatus get_status() const { return status_.load(); }

 private:
  // Shows the heartbeat thread that this one is not stalled. Returns the current time.
  TimePoint record_progress();
  void handle_dataplane_events(TimePoint now);
  void publish_status(TimePoint now);
  void submit_datagrams();

  void send_to_peer(failover::VoterId peer, std::string message) override { links_.send_to_peer(peer, message); }
  void send_to_engine(control::ConnectionId connection, std::string message) override;
  void flush_peer_messages() override { io_.flush_peer_messages(io_.read_clock()); }
  void send_to_dataplane(dataplane::Command command) override { io_.send_to_dataplane(command); }
  bool has_lease(Epoch epoch) override { return dataplane_.has_lease(epoch, io_.read_clock()); }
  void send_response(control::RequestId request, control::Response response) override;
  void report_progress(failover::Progress progress) override;
  void report_higher_epoch(Epoch epoch) override { outputs_.report_higher_epoch(epoch); }
  void report_event(control::Event event) override;
  void report_call_end(control::EndedCall call) override { outputs_.report_call_end(std::move(call)); }

  dataplane::Dataplane& dataplane_;
  ControlIo& io_;
  const ControlOutputs outputs_;
  RequestQueue requests_;
  BatchQueue<dataplane::ControlDatagram> datagrams_;
  control::Controller controller_;
  ControlLinks links_;
  // Empty without replication::Config::journal_storage.
  std::optional<JournalGate> journal_gate_;

  // A relay that has just started holds requests until it can redirect them, or until this time.
  TimePoint first_view_deadline_;
  Epoch epoch_{};
  // The last one that was reported.
  failover::Progress progress_;
  std::vector<dataplane::Event> dataplane_events_;
  std::vector<dataplane::ControlDatagram> datagram_batch_;
  RequestQueue::Batch request_batch_;
  std::vector<control::Event> events_;
  std::atomic<TimePoint> progress_time_;
  SharedValue<ControlStatus> status_;
  TimePoint status_time_;
  // A token bucket: each publication moves this time forward, and it may not pass the present.
  TimePoint status_budget_time_;
};

}  // namespace pomona::relay
