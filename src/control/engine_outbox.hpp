#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "control/transaction.hpp"

namespace pomona::control {

// Lets the deletions of sessions wait for another message to the same engine, because a write costs as much as several
// requests. The order of an engine's messages is kept.
class EngineOutbox {
 public:
  explicit EngineOutbox(Effects& effects) : effects_(effects) {}

  void send_message(PendingEngineMessage message, TimePoint now);
  void send_due_messages(TimePoint now);
  void send_waiting_deletions(ConnectionId connection);

 private:
  struct WaitingDeletions {
    TimePoint deadline = TimePoint::max();
    Epoch epoch{};
    std::vector<std::uint64_t> pin_tokens;
  };

  Effects& effects_;
  absl::btree_map<ConnectionId, WaitingDeletions> waiting_deletions_;
  // No deadline is earlier.
  TimePoint next_deadline_ = TimePoint::max();
};

}  // namespace pomona::control
