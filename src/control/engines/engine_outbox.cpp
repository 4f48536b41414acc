#include "control/engines/engine_outbox.hpp"

#include <algorithm>

namespace pomona::control {

void EngineOutbox::send_message(PendingEngineMessage message, TimePoint now) {
  if (!message.max_delay || (*message.max_delay == 0s && !waiting_batches_.contains(message.connection))) {
    send_waiting_batch(message.connection);
    return effects_.send_to_engine(message.connection, std::move(message.payload));
  }
  WaitingBatch& batch = waiting_batches_[message.connection];
  // Concatenated messages parse as one.
  batch.payload += message.payload;
  if (*message.max_delay == 0s) return send_waiting_batch(message.connection);
  batch.due_time = std::min(batch.due_time, now + *message.max_delay * 3 / 4);
  batch.deadline = std::min(batch.deadline, now + *message.max_delay);
  next_due_time_ = std::min(next_due_time_, batch.due_time);
}

void EngineOutbox::send_due_batches(TimePoint now) {
  if (now < next_due_time_) return;
  next_due_time_ = TimePoint::max();
  bool has_written = false;
  for (auto entry = waiting_batches_.begin(); entry != waiting_batches_.end();) {
    WaitingBatch& batch = entry->second;
    if (now >= (has_written ? batch.deadline : batch.due_time)) {
      has_written = true;
      effects_.send_to_engine(entry->first, std::move(batch.payload));
      entry = waiting_batches_.erase(entry);
    } else {
      next_due_time_ = std::min(next_due_time_, batch.due_time);
      ++entry;
    }
  }
}

void EngineOutbox::send_waiting_batch(ConnectionId connection) {
  if (const auto entry = waiting_batches_.extract(connection)) {
    effects_.send_to_engine(connection, std::move(entry.mapped().payload));
  }
}

void EngineOutbox::send_all_batches() {
  for (auto& [connection, batch] : waiting_batches_) effects_.send_to_engine(connection, std::move(batch.payload));
  waiting_batches_.clear();
}

}  // namespace pomona::control
