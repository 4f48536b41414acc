#pragma once

#include "tests/simulation/relay_process.hpp"

namespace pomona::simulation {

// A client of one group's HTTP API, which retries and follows redirects.
class ApiClient {
 public:
  ApiClient(Environment& environment, const RelayProcess::RelayTable& relays, std::size_t group)
      : environment_(environment), scheduler_(environment.scheduler), relays_(relays), group_(group) {}

  // Sends `request` until a relay gives an answer other than a redirect or, with `retries_refusals`, a refusal.
  void send_request(const control::Request& request, ResponseHandler handle_response, bool retries_refusals = false);

  std::size_t get_pending_count() const { return pending_requests_.size(); }
  // Returns for how long the oldest pending request has been unanswered.
  Duration get_longest_wait() const;

 private:
  struct PendingRequest {
    control::Request request;
    ResponseHandler handle_response;
    TimePoint start_time;
    bool retries_refusals = false;
    std::uint32_t attempt = 0;
  };

  void send_attempt(std::uint64_t request_number);
  // Moves on to `relay_index`, unless the request has been answered or retried since `attempt`.
  void schedule_retry(std::uint64_t request_number, std::uint32_t attempt, Duration delay, std::size_t relay_index);
  void deliver_request(const control::Request& request, const ResponseHandler& handle_response);

  Environment& environment_;
  Scheduler& scheduler_;
  const RelayProcess::RelayTable& relays_;
  std::size_t group_;
  std::size_t relay_index_ = 0;
  std::uint64_t request_count_ = 0;
  std::map<std::uint64_t, PendingRequest> pending_requests_;
};

}  // namespace pomona::simulation
