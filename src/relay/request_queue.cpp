#include "relay/request_queue.hpp"

namespace pomona::relay {

void RequestQueue::submit_request(control::Request request, api::ResponseHandler handler) {
  Requester requester{std::move(handler)};
  if (std::holds_alternative<control::CreateCall>(request)) requester.setup_start_time = Clock::now();

  std::unique_lock lock(mutex_);
  if (queue_.size() == capacity_) {
    ++overflow_count_;
    lock.unlock();
    return requester.handler({.outcome = control::Outcome::overloaded, .message = "the request queue is full"});
  }
  const bool was_empty = queue_.empty();
  queue_.emplace_back(std::move(request), std::move(requester));
  lock.unlock();
  if (was_empty) wake_consumer_();
}

bool RequestQueue::take_requests(std::size_t max_count, Batch& batch) {
  batch.clear();
  const std::lock_guard lock(mutex_);
  for (; batch.size() < max_count && !queue_.empty(); queue_.pop_front()) {
    auto& [request, requester] = queue_.front();
    const control::RequestId id{++last_id_};
    batch.emplace_back(id, std::move(request));
    requesters_.emplace(id, std::move(requester));
  }
  return !queue_.empty();
}

void RequestQueue::queue_response(control::RequestId id, control::Response response) {
  auto entry = requesters_.extract(id);
  check_invariant(!entry.empty(), "each request has one response");
  ++counters_.outcome_counts.at(to_underlying(response.outcome));
  if (const auto start_time = entry.mapped().setup_start_time; start_time && response.outcome == control::Outcome::ok) {
    const Duration duration = Clock::now() - *start_time;
    ++counters_.setup_counts[std::ranges::lower_bound(kSetupDurationBounds, duration) - kSetupDurationBounds.begin()];
    counters_.total_setup_duration += duration;
  }
  responses_.emplace_back(std::move(entry.mapped().handler), std::move(response));
}

void RequestQueue::deliver_responses() {
  for (auto& [handler, response] : responses_) handler(std::move(response));
  responses_.clear();
}

RequestCounters RequestQueue::get_counters() {
  RequestCounters counters = counters_;
  const std::lock_guard lock(mutex_);
  counters.outcome_counts[to_underlying(control::Outcome::overloaded)] += overflow_count_;
  return counters;
}

}  // namespace pomona::relay
