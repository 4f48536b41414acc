#include "relay/control_loop.hpp"

#include "common/cpu_time.hpp"
#include "control/prefetch.hpp"
#include "relay/event_log.hpp"
#include "relay/poll_loop.hpp"

namespace pomona::relay {
namespace {

// An ng client retransmits a request whose reply is dropped.
constexpr std::size_t kDatagramQueueCapacity = 8192;
// Bounds how long requests can delay a confirmation, a probe round or a re-pin.
constexpr std::size_t kMaxRequestsPerIteration = 256;

// The status is published before responses and events leave, so that a client reads its own writes. Under sustained
// load, that is limited to once per kStatusCost.
constexpr Duration kMaxStatusAge = 50ms;
constexpr Duration kStatusCost = 5ms;
constexpr Duration kStatusBudget = 200 * kStatusCost;

}  // namespace

ControlLoop::ControlLoop(const RelayConfig& config, dataplane::Dataplane& dataplane, api::Server& api_server,
                         Outputs outputs)
    : dataplane_(dataplane),
      outputs_(std::move(outputs)),
      requests_(RequestLimits{}, [this] { wake(); }),
      datagrams_(loop_.get_context(), kDatagramQueueCapacity,
                 [this](const std::vector<dataplane::ControlDatagram>& batch) {
                   for (const dataplane::ControlDatagram& datagram : batch) dataplane_.submit_command(datagram);
                 }),
      controller_(config.control, *this),
      connections_(loop_, config, controller_),
      inline_http_(loop_.get_context(), api_server),
      busy_poll_policy_(config.control_busy_poll_duration, [] { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }) {}

void ControlLoop::run(const std::function<void()>& send_keepalives, const std::stop_token& stop_token) {
  run_poll_loop(loop_, stop_token, [&] {
    send_keepalives();
    return poll_for_input(run_iteration());
  });
}

void ControlLoop::submit_request(control::Request request, api::ResponseHandler handler) {
  requests_.submit_request(std::move(request), std::move(handler), Clock::now());
}

void ControlLoop::post_assignment(failover::Assignment assignment) {
  loop_.post_task([this, assignment = std::move(assignment)] {
    epoch_ = assignment.epoch;
    if (assignment.active) first_view_deadline_ = TimePoint::min();
    controller_.handle_assignment(assignment, Clock::now());
  });
}

void ControlLoop::post_datagram(dataplane::ControlDatagram datagram) { datagrams_.push(std::move(datagram)); }

void ControlLoop::post_config(const RelayConfig& config) {
  loop_.post_task([this, config] {
    connections_.set_peers(config.peers);
    controller_.set_group_prefixes(config.control.group_prefixes);
    dataplane_.set_peer_media_addresses(config.dataplane.peer_media_addresses);
  });
}

TimePoint ControlLoop::run_iteration() {
  // Responses that are ready do not wait for new requests.
  if (!controller_.has_committed_transaction()) inline_http_.handle_events();
  dataplane_.poll_events(dataplane_events_);
  // Read after the events, because a drain interval counts from the time at which its barrier is handled.
  const TimePoint now = Clock::now();
  progress_time_.store(now, std::memory_order_relaxed);
  handle_dataplane_events(now);
  const bool has_more_requests =
      now >= first_view_deadline_ && requests_.take_requests(kMaxRequestsPerIteration, now, request_batch_);
  controller_.handle_requests(request_batch_, now);
  const TimePoint next_poll_time = controller_.poll(Clock::now());

  // Each of these wakes other threads, which takes time, so those that a setup waits for go first. Workers find their
  // commands without a wake-up when a packet arrives.
  connections_.flush_peer_messages(now);
  // A session leaves before its acknowledgment. After a crash between the two, the call would be silent until the next
  // active has reconciled its engine. See journal/takeover-gap.md.
  connections_.flush_engine_messages();
  requests_.count_responses();
  publish_status(now);
  const std::size_t response_count = requests_.get_response_count();
  requests_.deliver_responses();
  inline_http_.poll_server(response_count, now);
  dataplane_.flush_commands();
  for (control::Event& event : std::exchange(events_, {})) outputs_.report_event(std::move(event));
  return has_more_requests ? now : next_poll_time;
}

TimePoint ControlLoop::poll_for_input(TimePoint next_time) {
  TimePoint now = Clock::now();
  const TimePoint end_time = busy_poll_policy_.compute_poll_end_time(controller_.get_last_log_index(), now);
  for (; now < std::min(end_time, next_time); now = Clock::now()) {
    if (loop_.run_ready_handlers(0s)) return now;
    std::this_thread::yield();
  }
  return next_time;
}

void ControlLoop::handle_dataplane_events(TimePoint now) {
  control::prefetch_events(controller_.get_table(), dataplane_events_);
  for (dataplane::Event& event : dataplane_events_) {
    if (const auto epoch = find_higher_epoch(event, epoch_)) outputs_.report_higher_epoch(*epoch);
    if (auto* datagram = std::get_if<dataplane::ControlDatagram>(&event)) {
      outputs_.deliver_datagram(std::move(*datagram));
    } else {
      controller_.handle_dataplane_event(event, now);
    }
  }
  dataplane_events_.clear();
}

void ControlLoop::publish_status(TimePoint now) {
  const bool has_output = requests_.get_response_count() > 0 || !events_.empty();
  if (now < status_budget_time_ || (!has_output && now < status_time_ + kMaxStatusAge)) return;
  status_time_ = now;
  status_budget_time_ = std::max(status_budget_time_, now - kStatusBudget) + kStatusCost;
  status_.store({controller_.get_status(), requests_.get_counters()});
}

void ControlLoop::send_to_peer(RelayId peer, std::string message) { connections_.send_to_peer(peer, message); }

void ControlLoop::send_to_engine(control::ConnectionId connection, std::string message) {
  connections_.send_to_engine(connection, message);
}

void ControlLoop::send_to_dataplane(dataplane::Command command) { dataplane_.submit_command(command); }

void ControlLoop::send_response(control::RequestId request, control::Response response) {
  requests_.queue_response(request, std::move(response));
}

void ControlLoop::report_progress(failover::Progress progress) { outputs_.report_progress(std::move(progress)); }

void ControlLoop::report_event(control::Event event) {
  log_event(event);
  events_.push_back(std::move(event));
}

}  // namespace pomona::relay
