#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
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

 private:
  void send_waiting_messages(ConnectionId connection);

  Effects& effects_;
  absl::flat_hash_map<ConnectionId, std::vector<std::string>> waiting_messages_;
  // Includes the deadlines of messages that have left early.
  std::deque<std::pair<TimePoint, ConnectionId>> deadlines_;
};

}  // namespace pomona::control
