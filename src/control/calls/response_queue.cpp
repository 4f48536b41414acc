#include "control/calls/response_queue.hpp"

#include <algorithm>
#include <utility>

namespace pomona::control {

void ResponseQueue::add_drain(std::vector<Endpoint> endpoints, std::vector<PendingResponse> responses) {
  if (!endpoints.empty() || !responses.empty()) push_drain(std::move(endpoints), std::move(responses));
}

std::uint64_t ResponseQueue::add_empty_drain() {
  push_drain({}, {});
  return drains_.back().number;
}

void ResponseQueue::push_drain(std::vector<Endpoint> endpoints, std::vector<PendingResponse> responses) {
  draining_response_count_ += responses.size();
  drains_.push_back({.number = ended_interval_count_ + drains_.size() + 1,
                     .barrier = last_barrier_ + 1,
                     .creation_time = last_poll_time_,
                     .endpoints = std::move(endpoints),
                     .responses = std::move(responses)});
}

void ResponseQueue::add_response(PendingResponse pending) {
  // A response without a call or a drain assigns no endpoint, and confirms the release of none, so it needs no fence.
  // And while no engine answers, the hold does not end.
  if (!is_holding_ || pending.response.calls.empty()) return send_response(std::move(pending));
  held_responses_.push_back(std::move(pending));
}

std::uint64_t ResponseQueue::send_barrier(bool is_urgent) {
  effects_.send_to_dataplane(dataplane::Barrier{++last_barrier_, is_urgent});
  return last_barrier_;
}

void ResponseQueue::send_due_barrier() {
  if (!drains_.empty() && drains_.back().barrier > last_barrier_) send_barrier(/*is_urgent=*/false);
}

void ResponseQueue::handle_barrier(std::uint64_t sequence_number, TimePoint now) {
  reached_barrier_ = sequence_number;
  while (started_drain_count_ < drains_.size() && drains_[started_drain_count_].barrier <= sequence_number) {
    start_drain_interval(drains_[started_drain_count_++], now);
  }
  path_checks_.send_command();
}

void ResponseQueue::start_drain_interval(Drain& drain, TimePoint now) {
  drain.start_time = now;
  for (const Endpoint remote : drain.endpoints) drain.path_check = path_checks_.add_address(remote.address);
}

void ResponseQueue::handle_statistics(const dataplane::LegStatisticsReply& reply) {
  const auto entry = responses_without_statistics_.find(RequestId{reply.query_id});
  if (entry == responses_without_statistics_.end()) return;
  auto& legs = entry->second.calls.front().legs;
  for (LegRecord& leg : legs) {
    if (config_.virtual_endpoints.find_slot(leg.local) == reply.slot) leg.statistics = reply.statistics;
  }
  if (std::ranges::all_of(legs, [](const LegRecord& leg) { return leg.statistics.has_value(); })) {
    effects_.send_response(entry->first, std::move(entry->second));
    responses_without_statistics_.erase(entry);
  }
}

TimePoint ResponseQueue::get_last_delay_time(TimePoint now) const {
  constexpr Duration kMaxBarrierDuration = 1s;
  const bool has_late_drain =
      !drains_.empty() && now > drains_.front().creation_time + kMaxBarrierDuration + config_.drain_interval;
  return has_late_drain || !held_responses_.empty() ? now : last_delay_time_;
}

void ResponseQueue::send_drained_responses(TimePoint now) {
  last_poll_time_ = now;
  last_delay_time_ = get_last_delay_time(now);
  if (is_holding_) return;
  for (; !slow_drains_.empty(); slow_drains_.pop_front()) {
    Drain& drain = slow_drains_.front();
    release_endpoints(drain, now);
    if (!drain.endpoints.empty()) break;
    for (PendingResponse& pending : drain.responses) send_drained_response(std::move(pending));
  }
  for (; started_drain_count_ > 0 && drains_.front().start_time + config_.drain_interval <= now; drains_.pop_front()) {
    --started_drain_count_;
    ++ended_interval_count_;
    end_drain_interval(std::move(drains_.front()), now);
  }
}

void ResponseQueue::release_endpoints(Drain& drain, TimePoint now) {
  for (const Endpoint remote : drain.endpoints) drain_counts_.prefetch_value(remote);
  std::erase_if(drain.endpoints, [&](Endpoint remote) {
    if (path_checks_.is_open(remote.address, drain.path_check) ||
        now < drain.start_time +
                  std::max(config_.drain_interval, path_delays_.estimate_transit_time(remote.address, now))) {
      return false;
    }
    drain_counts_.set_value(remote, drain_counts_.get_value(remote) - 1);
    return true;
  });
}

void ResponseQueue::end_drain_interval(Drain drain, TimePoint now) {
  release_endpoints(drain, now);
  const bool has_slow_endpoints = !drain.endpoints.empty() || !slow_drains_.empty();
  for (PendingResponse& pending : std::exchange(drain.responses, {})) {
    const auto& endpoints = pending.drain_endpoints;
    if (has_slow_endpoints &&
        (!endpoints || std::ranges::any_of(*endpoints, [&](Endpoint remote) { return is_draining(remote); }))) {
      drain.responses.push_back(std::move(pending));
    } else {
      send_drained_response(std::move(pending));
    }
  }
  if (!drain.endpoints.empty() || !drain.responses.empty()) slow_drains_.push_back(std::move(drain));
}

void ResponseQueue::send_drained_response(PendingResponse pending) {
  --draining_response_count_;
  send_response(std::move(pending));
}

void ResponseQueue::resume_responses(TimePoint now) {
  if (!std::exchange(is_holding_, false)) return;
  last_delay_time_ = get_last_delay_time(now);
  for (Drain& drain : slow_drains_) start_drain_interval(drain, now);
  for (std::size_t index = 0; index < started_drain_count_; ++index) start_drain_interval(drains_[index], now);
  path_checks_.send_command();
  for (PendingResponse& pending : std::exchange(held_responses_, {})) send_response(std::move(pending));
}

void ResponseQueue::refuse_held_responses(const Response& response) {
  for (const PendingResponse& pending : std::exchange(held_responses_, {}))
    effects_.send_response(pending.request, response);
}

void ResponseQueue::replace_held_responses(const Response& response) {
  if (!std::exchange(is_holding_, false)) return;
  refuse_held_responses(response);
  draining_response_count_ = 0;
  for (std::deque<Drain>* drains : {&slow_drains_, &drains_}) {
    for (Drain& drain : *drains) {
      for (const PendingResponse& pending : std::exchange(drain.responses, {}))
        effects_.send_response(pending.request, response);
    }
  }
}

void ResponseQueue::send_response(PendingResponse pending) {
  if (!pending.includes_statistics) return effects_.send_response(pending.request, std::move(pending.response));
  for (const LegRecord& leg : pending.response.calls.front().legs) {
    effects_.send_to_dataplane(
        dataplane::QueryLegStatistics{to_underlying(pending.request), *config_.virtual_endpoints.find_slot(leg.local)});
  }
  responses_without_statistics_.emplace(pending.request, std::move(pending.response));
}

}  // namespace pomona::control
