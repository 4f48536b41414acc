#include "control/engine_outbox.hpp"

#include <algorithm>

#include "proto/engine.pb.h"

namespace pomona::control {
namespace {

// A call that has moved has two sessions until the deletion arrives.
constexpr Duration kMovedCallDelay = 25ms;
// Longer than the interval between two Demands, so these deletions normally need no write of their own.
constexpr Duration kEndedCallDelay = 75ms;
constexpr Duration kMaxExtraDelay = 25ms;

}  // namespace

void EngineOutbox::send_message(PendingEngineMessage message, TimePoint now) {
  if (auto* payload = std::get_if<std::string>(&message.body)) {
    send_waiting_deletions(message.connection);
    return effects_.send_to_engine(message.connection, std::move(*payload));
  }
  WaitingDeletions& waiting = waiting_deletions_[message.connection];
  const auto& deletion = std::get<SessionDeletion>(message.body);
  waiting.epoch = deletion.epoch;
  waiting.pin_tokens.push_back(to_underlying(deletion.pin_token));
  waiting.deadline = std::min(waiting.deadline, now + (deletion.has_call_ended ? kEndedCallDelay : kMovedCallDelay));
  next_deadline_ = std::min(next_deadline_, waiting.deadline);
}

void EngineOutbox::send_due_messages(TimePoint now) {
  while (next_deadline_ <= now) {
    const auto oldest =
        std::ranges::min_element(waiting_deletions_, {}, [](const auto& entry) { return entry.second.deadline; });
    next_deadline_ = oldest == waiting_deletions_.end() ? TimePoint::max() : oldest->second.deadline;
    if (next_deadline_ > now) return;
    send_waiting_deletions(oldest->first);
    // Several writes in a row would delay a setup, so the others wait for a later call, within limits.
    if (next_deadline_ > now - kMaxExtraDelay) return;
  }
}

void EngineOutbox::send_waiting_deletions(ConnectionId connection) {
  const auto entry = waiting_deletions_.extract(connection);
  if (entry.empty()) return;
  const WaitingDeletions& waiting = entry.mapped();
  proto::RelayMessage message;
  message.set_epoch(to_underlying(waiting.epoch));
  message.mutable_session_batch()->mutable_deleted_pin_tokens()->Add(waiting.pin_tokens.begin(),
                                                                     waiting.pin_tokens.end());
  effects_.send_to_engine(connection, message.SerializeAsString());
}

}  // namespace pomona::control
