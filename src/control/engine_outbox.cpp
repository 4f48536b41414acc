#include "control/engine_outbox.hpp"

namespace pomona::control {

void EngineOutbox::send_message(ConnectionId connection, std::string message, bool is_urgent, TimePoint now) {
  const auto [entry, was_idle] = waiting_messages_.try_emplace(connection);
  if (was_idle) write_times_.emplace_back(now + kWriteInterval, connection);
  entry->second.push_back(std::move(message));
  if (was_idle || is_urgent) send_messages(connection, entry->second);
}

void EngineOutbox::send_due_messages(TimePoint now) {
  for (; !write_times_.empty() && write_times_.front().first <= now; write_times_.pop_front()) {
    const auto entry = waiting_messages_.find(write_times_.front().second);
    if (entry->second.empty()) {
      waiting_messages_.erase(entry);
    } else {
      send_messages(entry->first, entry->second);
      write_times_.emplace_back(now + kWriteInterval, entry->first);
    }
  }
}

void EngineOutbox::send_messages(ConnectionId connection, std::vector<std::string>& messages) {
  for (std::string& message : messages) effects_.send_to_engine(connection, std::move(message));
  messages.clear();
}

}  // namespace pomona::control
