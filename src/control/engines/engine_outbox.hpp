#pragma once

#include <absl/container/btree_map.h>

#include "control/table/transaction.hpp"

namespace pomona::control {

// Lets a SessionBatch that nothing waits for share the next message to the same engine, because a write
// costs as much as several requests. The order of an engine's messages is kept.
class EngineOutbox {
 public:
  explicit EngineOutbox(Effects& effects) : effects_(effects) {}

  void send_message(PendingEngineMessage message, TimePoint now);
  void send_due_batches(TimePoint now);
  void send_waiting_batch(ConnectionId connection);
  void send_all_batches();

 private:
  struct WaitingBatch {
    // Several writes in a row would delay a setup, so only one batch leaves per call until its deadline.
    TimePoint due_time = TimePoint::max();
    TimePoint deadline = TimePoint::max();
    std::string payload;
  };

  Effects& effects_;
  absl::btree_map<ConnectionId, WaitingBatch> waiting_batches_;
  // No batch is due earlier.
  TimePoint next_due_time_ = TimePoint::max();
};

}  // namespace pomona::control
