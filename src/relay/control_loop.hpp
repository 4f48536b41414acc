// The control thread: runs control::Controller between the connections, the data plane and the front ends.
#pragma once

#include <atomic>
#include <stop_token>

#include "api/batch_queue.hpp"
#include "dataplane/dataplane.hpp"
#include "relay/busy_poll_policy.hpp"
#include "relay/control_connections.hpp"
#include "relay/inline_http.hpp"
#include "relay/request_queue.hpp"
#include "relay/shared_value.hpp"

namespace pomona::relay {

struct ControlStatus {
  control::Status controller;
  RequestCounters requests;
};

class ControlLoop final : private control::Effects {
 public:
  // Called on the control thread. None may block.
  struct Outputs {
    std::function<void(failover::Progress)> report_progress;
    std::function<void(Epoch)> report_higher_epoch;
    std::function<void(control::Event)> report_event;
    std::function<void(dataplane::ControlDatagram)> deliver_datagram;
  };

  ControlLoop(const RelayConfig& config, dataplane::Dataplane& dataplane, api::Server& api_server, Outputs outputs);

  // The body of the thread.
  void run(const std::function<void()>& send_keepalives, const std::stop_token& stop_token);

  // The rest is for any thread.
  void submit_request(control::Request request, api::ResponseHandler handler);
  void post_assignment(failover::Assignment assignment);
  void post_datagram(dataplane::ControlDatagram datagram);
  // Applies the peers and group prefixes of `config`.
  void post_config(const RelayConfig& config);
  void wake() {
    loop_.post_task([] {});
  }
  TimePoint get_progress_time() const { return progress_time_.load(std::memory_order_relaxed); }
  ControlStatus get_status() const { return status_.load(); }

 private:
  // Returns the time of the next iteration, unless an input arrives first.
  TimePoint run_iteration();
  // Polls for as long as the policy allows. Returns `next_time`, or the current time if an input has arrived.
  TimePoint poll_for_input(TimePoint next_time);
  void handle_dataplane_events(TimePoint now);
  void publish_status(TimePoint now);

  void send_to_peer(RelayId peer, std::string message) override;
  void send_to_engine(control::ConnectionId connection, std::string message) override;
  void flush_peer_messages() override { connections_.flush_peer_messages(Clock::now()); }
  void send_to_dataplane(dataplane::Command command) override;
  void send_response(control::RequestId request, control::Response response) override;
  void report_progress(failover::Progress progress) override;
  void report_event(control::Event event) override;

  dataplane::Dataplane& dataplane_;
  const Outputs outputs_;
  net::EventLoop loop_;
  RequestQueue requests_;
  api::BatchQueue<dataplane::ControlDatagram> datagrams_;
  control::Controller controller_;
  ControlConnections connections_;
  InlineHttp inline_http_;
  BusyPollPolicy busy_poll_policy_;

  // A relay that has just started holds requests until it can redirect them, or until this time.
  TimePoint first_view_deadline_ = Clock::now() + 500ms;
  Epoch epoch_{};
  std::vector<dataplane::Event> dataplane_events_;
  RequestQueue::Batch request_batch_;
  std::vector<control::Event> events_;
  std::atomic<TimePoint> progress_time_;
  SharedValue<ControlStatus> status_;
  TimePoint status_time_;
  // A token bucket: each publication moves this time forward, and it may not pass the present.
  TimePoint status_budget_time_;
};

}  // namespace pomona::relay
