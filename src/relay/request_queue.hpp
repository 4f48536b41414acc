// Carries requests from the front ends' threads to the control thread, and their responses back.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <mutex>

#include "api/backend.hpp"
#include "control/effects.hpp"

namespace pomona::relay {

inline constexpr auto kSetupDurationBounds =
    std::to_array<Duration>({250us, 500us, 1ms, 2500us, 5ms, 10ms, 25ms, 100ms, 250ms, 1s});

struct RequestCounters {
  // Indexed by control::Outcome.
  std::array<std::uint64_t, to_underlying(control::Outcome::overloaded) + 1> outcome_counts{};
  // Acknowledged setups by duration. Not cumulative; the last bucket is above every bound.
  std::array<std::uint64_t, kSetupDurationBounds.size() + 1> setup_counts{};
  Duration total_setup_duration{};
};

class RequestQueue {
 public:
  using Batch = std::vector<std::pair<control::RequestId, control::Request>>;

  // `wake_consumer` is called when the queue stops being empty.
  RequestQueue(std::size_t capacity, std::function<void()> wake_consumer)
      : capacity_(capacity), wake_consumer_(std::move(wake_consumer)) {}

  // For any thread. If the queue is full, answers Outcome::overloaded without involving the control thread.
  void submit_request(control::Request request, api::ResponseHandler handler);

  // The rest is for the control thread.

  // Replaces `batch` with the oldest requests, at most `max_count`. Returns whether more are queued.
  bool take_requests(std::size_t max_count, Batch& batch);
  void queue_response(control::RequestId id, control::Response response);
  bool has_responses() const { return !responses_.empty(); }
  // Calls the handlers of the queued responses.
  void deliver_responses();
  RequestCounters get_counters();

 private:
  struct Requester {
    api::ResponseHandler handler;
    // Set for a CreateCall.
    std::optional<TimePoint> setup_start_time;
  };

  const std::size_t capacity_;
  const std::function<void()> wake_consumer_;

  std::mutex mutex_;
  std::deque<std::pair<control::Request, Requester>> queue_;
  std::uint64_t overflow_count_ = 0;

  std::uint64_t last_id_ = 0;
  absl::flat_hash_map<control::RequestId, Requester> requesters_;
  std::vector<std::pair<api::ResponseHandler, control::Response>> responses_;
  RequestCounters counters_;
};

}  // namespace pomona::relay
