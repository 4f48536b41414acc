#include "relay/control_iteration.hpp"

#include "control/table/prefetch.hpp"
#include "relay/coordinator_inputs.hpp"
#include "relay/event_log.hpp"

namespace pomona::relay {
namespace {

// An ng client retransmits a request whose reply is dropped.
constexpr std::size_t kDatagramQueueCapacity = 8192;
// Bounds how long requests can delay a confirmation, a probe round or a re-pin.
constexpr std::size_t kMaxRequestsPerIteration = 256;
// A thread that is short of CPU time may need longer than the stall timeout for the events of all workers.
constexpr std::size_t kEventsPerProgressReport = 256;
constexpr Duration kFirstViewTimeout = 500ms;

// The status is published before responses and events leave, so that a client reads its own writes. Under sustained
// load, that is limited to once per kStatusCost.
constexpr Duration kMaxStatusAge = 50ms;
constexpr Duration kStatusCost = 5ms;
constexpr Duration kStatusBudget = 200 * kStatusCost;

}  // namespace

ControlIteration::ControlIteration(const control::Config& config, dataplane::Dataplane& dataplane, ControlIo& io,
                                   ControlOutputs outputs, TimePoint now)
    : dataplane_(dataplane),
      io_(io),
      outputs_(std::move(outputs)),
      requests_(RequestLimits{}, [&io] { io.wake_thread(); }),
      datagrams_(kDatagramQueueCapacity, [&io] { io.wake_thread(); }),
      controller_(config, *this),
      links_(config, controller_, io),
      first_view_deadline_(now + kFirstViewTimeout) {
  if (const auto* journal = controller_.get_replica().get_journal()) journal_gate_.emplace(*journal, requests_);
}

TimePoint ControlIteration::run_iteration() {
  dataplane_.poll_events(dataplane_events_);
  // Read after the events, because a drain interval counts from the time at which its barrier is handled.
  const TimePoint now = record_progress();
  handle_dataplane_events(now);
  const bool has_more_requests = now >= first_view_deadline_ && !controller_.defers_requests(now) &&
                                 requests_.take_requests(kMaxRequestsPerIteration, now, request_batch_);
  controller_.handle_requests(request_batch_, now);
  request_batch_.clear();
  const TimePoint controller_time = controller_.poll(record_progress());
  const TimePoint next_poll_time = std::min(controller_time, links_.poll(record_progress()));

  if (links_.list_linked_voters() != progress_.linked_voters) report_progress(progress_);

  // Each of these wakes other threads, which takes time, so those that a setup waits for go first. Workers find their
  // commands without a wake-up when a packet arrives.
  io_.flush_peer_messages(now);
  io_.flush_engine_messages();
  if (journal_gate_) journal_gate_->release_responses(now);
  requests_.count_responses();
  publish_status(now);
  requests_.deliver_responses();
  submit_datagrams();
  io_.flush_dataplane_commands();
  for (control::Event& event : std::exchange(events_, {})) outputs_.report_event(std::move(event));
  return has_more_requests ? now : next_poll_time;
}

void ControlIteration::handle_assignment(const failover::Assignment& assignment) {
  epoch_ = assignment.epoch;
  if (assignment.active) first_view_deadline_ = TimePoint::min();
  controller_.handle_assignment(assignment, io_.read_clock());
}

void ControlIteration::submit_request(control::Request request, api::ResponseHandler handler) {
  requests_.submit_request(std::move(request), std::move(handler), io_.read_clock());
}

TimePoint ControlIteration::record_progress() {
  const TimePoint now = io_.read_clock();
  progress_time_.store(now, std::memory_order_relaxed);
  return now;
}

void ControlIteration::handle_dataplane_events(TimePoint now) {
  control::prefetch_events(controller_.get_table(), dataplane_events_);
  for (std::size_t count = 0; dataplane::Event & event : dataplane_events_) {
    if (++count % kEventsPerProgressReport == 0) record_progress();
    if (const auto epoch = find_higher_epoch(event, epoch_)) outputs_.report_higher_epoch(*epoch);
    if (auto* datagram = std::get_if<dataplane::ControlDatagram>(&event)) {
      if (!links_.handle_datagram(*datagram, now)) outputs_.deliver_datagram(std::move(*datagram));
    } else {
      controller_.handle_dataplane_event(event, now);
    }
  }
  dataplane_events_.clear();
}

void ControlIteration::publish_status(TimePoint now) {
  const bool has_output = requests_.get_response_count() > 0 || !events_.empty();
  if (now < status_budget_time_ || (!has_output && now < status_time_ + kMaxStatusAge)) return;
  status_time_ = now;
  status_budget_time_ = std::max(status_budget_time_, now - kStatusBudget) + kStatusCost;
  ControlStatus status{controller_.get_status(), requests_.get_counters()};
  if (const replication::Journal* journal = controller_.get_replica().get_journal()) {
    status.journal = journal->get_status();
    status.sync_error = journal->get_storage().get_sync_error();
  }
  status_.store(std::move(status));
}

void ControlIteration::submit_datagrams() {
  datagrams_.take_items(datagram_batch_);
  for (dataplane::ControlDatagram& datagram : datagram_batch_) io_.send_to_dataplane(std::move(datagram));
  datagram_batch_.clear();
}

void ControlIteration::send_to_engine(control::ConnectionId connection, std::string message) {
  links_.send_to_engine(connection, message);
}

void ControlIteration::send_response(control::RequestId request, control::Response response) {
  if (journal_gate_) return journal_gate_->submit_response(request, std::move(response));
  requests_.queue_response(request, std::move(response));
}

void ControlIteration::report_progress(failover::Progress progress) {
  progress_ = std::move(progress);
  progress_.linked_voters = links_.list_linked_voters();
  outputs_.report_progress(progress_);
}

void ControlIteration::report_event(control::Event event) {
  log_event(event);
  events_.push_back(std::move(event));
}

}  // namespace pomona::relay
