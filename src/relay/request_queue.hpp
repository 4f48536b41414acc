// Carries requests from the front ends' threads to the control thread, and their responses back.
#pragma once

#include <atomic>

#include "api/backend.hpp"
#include "common/batch_queue.hpp"
#include "common/slab.hpp"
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

struct RequestLimits {
  // With this many requests queued, all are refused. Concurrent producers can each exceed it by one.
  std::size_t capacity = 65536;
  // With `burst_size` queued, of which one is older than `max_setup_delay`, ordinary setups are refused.
  std::size_t burst_size = 4096;
  Duration max_setup_delay = 250ms;  // Half of SIP's retransmission interval.
};

class RequestQueue {
 public:
  // A teardown that waits for the drain interval anyway also waits this long to share another request's log entry.
  static constexpr Duration kTeardownDelay = 3ms;

  using Batch = std::vector<std::pair<control::RequestId, control::Request>>;

  // `wake_consumer` is called for the first request that cannot wait. The consumer must also poll periodically.
  RequestQueue(const RequestLimits& limits, std::function<void()> wake_consumer);

  // For any thread. Beyond the limits, answers Outcome::overloaded without involving the control thread.
  void submit_request(control::Request request, api::ResponseHandler handler, TimePoint now);

  // The rest is for the control thread.

  // Replaces `batch` with the oldest requests, at most `max_count`. Returns whether more are due.
  bool take_requests(std::size_t max_count, TimePoint now, Batch& batch);
  // Returns whether a client may take the response to `id` for the acknowledgment of a change.
  bool needs_journal(control::RequestId id) const { return requesters_.get_value(to_underlying(id)).needs_journal; }
  void queue_response(control::RequestId id, control::Response response);
  std::size_t get_response_count() const { return responses_.size(); }
  // Adds the queued responses to the counters.
  void count_responses();
  // Counts the queued responses, unless that has been done, and calls their handlers.
  void deliver_responses();
  RequestCounters get_counters() const;

 private:
  struct Requester {
    api::ResponseHandler handler;
    TimePoint submission_time;
    bool is_setup = false;
    bool needs_journal = false;
  };

  struct Submission {
    Requester requester;
    control::Request request;
  };

  struct Completion {
    control::RequestId id{};
    control::Response response;
  };

  bool is_overloaded_for(const control::Request& request, TimePoint now) const;

  const RequestLimits limits_;

  BatchQueue<Submission> submitted_requests_;
  // When the consumer should take submitted_requests_. Lowered after a push, and reset before a take.
  std::atomic<TimePoint> due_time_ = TimePoint::max();
  // Of submitted_requests_ and backlog_ together.
  std::atomic<std::size_t> queued_count_ = 0;
  std::atomic<TimePoint> backlog_start_time_ = TimePoint::max();
  std::atomic<std::uint64_t> overflow_count_ = 0;

  // Taken from submitted_requests_ all at once, so that producers rarely wait for mutex_.
  std::vector<Submission> backlog_;
  std::size_t backlog_index_ = 0;
  Slab<Requester> requesters_;
  std::vector<Completion> responses_;
  // Of the responses that have been counted.
  std::vector<api::ResponseHandler> handlers_;
  RequestCounters counters_;
};

}  // namespace pomona::relay
