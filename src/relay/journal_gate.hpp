// Holds the active's responses until its own runtime file has their changes (docs/recovery.md). No I/O and no clock.
#pragma once

#include <deque>

#include "relay/request_queue.hpp"
#include "replication/journal.hpp"

namespace pomona::relay {

// Commits do not pass through it, so a full runtime directory delays no audio.
class JournalGate {
 public:
  static constexpr Duration kTimeout = 1s;

  // Both outlive the gate.
  JournalGate(const replication::Journal& journal, RequestQueue& requests) : journal_(journal), requests_(requests) {}

  void submit_response(control::RequestId id, control::Response response);
  // Queues the responses whose changes are saved, and fails those that have waited for kTimeout.
  void release_responses(TimePoint now);

 private:
  struct HeldResponse {
    control::RequestId id{};
    control::Response response;
    std::uint64_t log_version = 0;
    // Set by the first release_responses.
    std::optional<TimePoint> deadline;
  };

  const replication::Journal& journal_;
  RequestQueue& requests_;
  std::deque<HeldResponse> held_responses_;
};

}  // namespace pomona::relay
