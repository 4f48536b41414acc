#include "control/engine_outbox.hpp"

#include <algorithm>

namespace pomona::control {
namespace {

constexpr Duration kMinDelay = 25ms;
constexpr Duration kMaxDelay = 50ms;

}  // namespace

void EngineOutbox::send_message(PendingEngineMessage message, TimePoint now) {
  if (!message.may_wait) {
    send_waiting_messages(message.connection);
    return effects_.send_to_engine(message.connection, std::move(message.payload));
  }
  WaitingMessages& waiting = waiting_messages_[message.connection];
  waiting.payloads.push_back(std::move(message.payload));
  waiting.deadline = std::min(waiting.deadline, now + kMinDelay);
  next_deadline_ = std::min(next_deadline_, waiting.deadline);
}

void EngineOutbox::send_due_messages(TimePoint now) {
  while (next_deadline_ <= now) {
    const auto oldest =
        std::ranges::min_element(waiting_messages_, {}, [](const auto& entry) { return entry.second.deadline; });
    next_deadline_ = oldest == waiting_messages_.end() ? TimePoint::max() : oldest->second.deadline;
    if (next_deadline_ > now) return;
    send_waiting_messages(oldest->first);
    // Several writes in a row would delay a setup, so the others wait for a later call, within limits.
    if (next_deadline_ > now - (kMaxDelay - kMinDelay)) return;
  }
}

void EngineOutbox::send_waiting_messages(ConnectionId connection) {
  const auto entry = waiting_messages_.extract(connection);
  if (entry.empty()) return;
  for (std::string& payload : entry.mapped().payloads) effects_.send_to_engine(connection, std::move(payload));
}

}  // namespace pomona::control
