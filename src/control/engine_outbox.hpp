#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "control/effects.hpp"

namespace pomona::control {

// Limits the rate of writes to each engine, because a write costs as much as several setups. The first message after a
// pause leaves at once; those that follow it within kWriteInterval leave together, in order.
class EngineOutbox {
 public:
  static constexpr Duration kWriteInterval = 10ms;

  explicit EngineOutbox(Effects& effects) : effects_(effects) {}

  // An urgent message leaves at once, behind those that are waiting for the same engine.
  void send_message(ConnectionId connection, std::string message, bool is_urgent, TimePoint now);
  void send_due_messages(TimePoint now);

 private:
  void send_messages(ConnectionId connection, std::vector<std::string>& messages);

  Effects& effects_;
  // Both have one entry for each connection that was written to within kWriteInterval.
  absl::flat_hash_map<ConnectionId, std::vector<std::string>> waiting_messages_;
  std::deque<std::pair<TimePoint, ConnectionId>> write_times_;
};

}  // namespace pomona::control
