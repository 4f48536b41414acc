#include "relay/request_queue.hpp"

#include "common/prefetch.hpp"

namespace pomona::relay {

RequestQueue::RequestQueue(const RequestLimits& limits, std::function<void()> wake_consumer)
    : limits_(limits), submitted_requests_(SIZE_MAX, [this, wake_consumer = std::move(wake_consumer)] {
        due_time_ = TimePoint::min();
        wake_consumer();
      }) {}

void RequestQueue::submit_request(control::Request request, api::ResponseHandler handler, TimePoint now) {
  if (is_overloaded_for(request, now)) {
    ++overflow_count_;
    return handler({.outcome = control::Outcome::overloaded, .message = "the request queue is full"});
  }
  const bool is_setup = std::holds_alternative<control::CreateCall>(request);
  const auto* teardown = std::get_if<control::DeleteCall>(&request);
  const bool is_urgent = teardown == nullptr || !teardown->waits_for_drain;
  const auto* read = std::get_if<control::GetCall>(&request);
  const bool needs_journal =
      read != nullptr ? !read->is_speculative : !std::holds_alternative<control::ListCalls>(request);

  ++queued_count_;
  submitted_requests_.push_item({{std::move(handler), now, is_setup, needs_journal}, std::move(request)}, is_urgent);
  TimePoint no_due_time = TimePoint::max();
  if (!is_urgent) due_time_.compare_exchange_strong(no_due_time, now + kTeardownDelay);
}

bool RequestQueue::is_overloaded_for(const control::Request& request, TimePoint now) const {
  const std::size_t queued_count = queued_count_;
  return queued_count >= limits_.capacity ||
         (queued_count >= limits_.burst_size && control::is_ordinary_setup(request) &&
          backlog_start_time_.load() < now - limits_.max_setup_delay);
}

bool RequestQueue::take_requests(std::size_t max_count, TimePoint now, Batch& batch) {
  batch.clear();
  if (backlog_.empty() && now >= due_time_.load()) {
    due_time_ = TimePoint::max();
    submitted_requests_.take_items(backlog_);
  }
  if (backlog_.empty()) return false;
  for (; batch.size() < max_count && backlog_index_ < backlog_.size(); ++backlog_index_) {
    if (const std::size_t index = backlog_index_ + kPrefetchDistance; index < backlog_.size()) {
      prefetch_bytes(&backlog_[index], sizeof(Submission));
    }
    auto& [requester, request] = backlog_[backlog_index_];
    batch.emplace_back(control::RequestId{requesters_.insert_value(std::move(requester))}, std::move(request));
  }
  if (backlog_index_ == backlog_.size()) {
    backlog_.clear();
    if (std::exchange(backlog_index_, 0) > limits_.burst_size) backlog_.shrink_to_fit();
  }
  backlog_start_time_ = backlog_.empty() ? TimePoint::max() : backlog_[backlog_index_].requester.submission_time;
  queued_count_ -= batch.size();
  return !backlog_.empty() || now >= due_time_.load();
}

void RequestQueue::queue_response(control::RequestId id, control::Response response) {
  requesters_.prefetch_value(to_underlying(id));
  responses_.push_back({id, std::move(response)});
}

void RequestQueue::count_responses() {
  const TimePoint now = Clock::now();
  for (const auto& [id, response] : std::span(responses_).subspan(handlers_.size())) {
    Requester requester = requesters_.extract_value(to_underlying(id));
    handlers_.push_back(std::move(requester.handler));
    ++counters_.outcome_counts.at(to_underlying(response.outcome));
    if (!requester.is_setup || response.outcome != control::Outcome::ok) continue;
    const Duration duration = now - requester.submission_time;
    ++counters_.setup_counts[std::ranges::lower_bound(kSetupDurationBounds, duration) - kSetupDurationBounds.begin()];
    counters_.total_setup_duration += duration;
  }
}

void RequestQueue::deliver_responses() {
  count_responses();
  for (std::size_t index = 0; index < responses_.size(); ++index)
    handlers_[index](std::move(responses_[index].response));
  responses_.clear();
  handlers_.clear();
}

RequestCounters RequestQueue::get_counters() const {
  RequestCounters counters = counters_;
  counters.outcome_counts[to_underlying(control::Outcome::overloaded)] += overflow_count_;
  return counters;
}

}  // namespace pomona::relay
