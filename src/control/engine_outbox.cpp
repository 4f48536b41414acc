#include "control/engine_outbox.hpp"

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
  std::vector<std::string>& payloads = waiting_messages_[message.connection];
  if (payloads.empty()) deadlines_.emplace_back(now + kMinDelay, message.connection);
  payloads.push_back(std::move(message.payload));
}

void EngineOutbox::send_due_messages(TimePoint now) {
  // Several writes in a row would delay a setup, so all but the first wait for a later call, within limits.
  for (TimePoint limit = now; !deadlines_.empty() && deadlines_.front().first <= limit; deadlines_.pop_front()) {
    if (waiting_messages_.contains(deadlines_.front().second)) limit = now - (kMaxDelay - kMinDelay);
    send_waiting_messages(deadlines_.front().second);
  }
}

void EngineOutbox::send_waiting_messages(ConnectionId connection) {
  const auto entry = waiting_messages_.extract(connection);
  if (entry.empty()) return;
  for (std::string& payload : entry.mapped()) effects_.send_to_engine(connection, std::move(payload));
}

}  // namespace pomona::control
