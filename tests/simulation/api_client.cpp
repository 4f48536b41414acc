#include "tests/simulation/api_client.hpp"

namespace pomona::simulation {
namespace {

using control::Response;

constexpr Duration kRequestTimeout = 150ms;

}  // namespace

void ApiClient::send_request(const control::Request& request, ResponseHandler handle_response, bool retries_refusals) {
  pending_requests_[++request_count_] = {request, std::move(handle_response), scheduler_.get_time(), retries_refusals};
  send_attempt(request_count_);
}

Duration ApiClient::get_longest_wait() const {
  return pending_requests_.empty() ? Duration{} : scheduler_.get_time() - pending_requests_.begin()->second.start_time;
}

void ApiClient::send_attempt(std::uint64_t request_number) {
  PendingRequest& pending = pending_requests_.at(request_number);
  const std::uint32_t attempt = ++pending.attempt;
  const std::size_t next_relay = (relay_index_ + 1) % environment_.topology.relay_count;
  schedule_retry(request_number, attempt, kRequestTimeout, next_relay);
  deliver_request(pending.request, [this, request_number, attempt, next_relay, start_time = pending.start_time,
                                    retries_refusals = pending.retries_refusals](const Response& response) {
    if (retries_refusals && control::is_refusal(response.outcome)) {
      return environment_.check_refusal(group_, response, start_time);
    }
    if (response.outcome == control::Outcome::not_active) {
      schedule_retry(request_number, attempt, 2ms,
                     response.active_relay ? to_underlying(*response.active_relay) : next_relay);
    } else if (const auto node = pending_requests_.extract(request_number)) {
      node.mapped().handle_response(response);
    }
  });
  environment_.schedule_duplicate(
      group_, [this, request = pending.request] { deliver_request(request, [](const Response&) {}); });
}

void ApiClient::schedule_retry(std::uint64_t request_number, std::uint32_t attempt, Duration delay,
                               std::size_t relay_index) {
  scheduler_.schedule_task(delay, [=, this] {
    const auto pending = pending_requests_.find(request_number);
    if (pending == pending_requests_.end() || pending->second.attempt != attempt) return;
    relay_index_ = relay_index;
    send_attempt(request_number);
  });
}

void ApiClient::deliver_request(const control::Request& request, const ResponseHandler& handle_response) {
  const HostIndex host = environment_.topology.get_border_host(group_);
  const HostIndex relay_host = environment_.topology.get_relay_host(group_, relay_index_);
  environment_.network.send_packet(Plane::control, host, relay_host, [=, this] {
    relays_[relay_host]->submit_request(request, [=, this](const Response& response) {
      environment_.network.send_packet(Plane::control, relay_host, host, [=] { handle_response(response); });
    });
  });
}

}  // namespace pomona::simulation
