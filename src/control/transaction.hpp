#pragma once

#include <deque>
#include <variant>
#include <vector>

#include "control/effects.hpp"
#include "replication/state_machine.hpp"
#include "rules/rule.hpp"

namespace pomona::control {

struct PendingResponse {
  RequestId request{};
  Response response;
  bool waits_for_drain = false;
  bool includes_statistics = false;
};

struct SessionDeletion {
  Epoch epoch{};
  PinToken pin_token{};
  bool has_call_ended = false;
};

struct PendingEngineMessage {
  ConnectionId connection{};
  // A string is a serialized RelayMessage.
  std::variant<std::string, SessionDeletion> body;
};

struct PendingEvent {
  Event event;
  // If set, event.duration runs from here to the commit.
  std::optional<TimePoint> start_time;
};

// The engine's session under `pin` may differ from the rule in `slot`. Without a slot, the pin has ended.
struct SessionChange {
  rules::Pin pin;
  std::optional<LegSlot> slot;
  bool has_call_ended = false;
};

// The effects of one log entry, which are withheld until it is committed.
struct Transaction {
  replication::LogIndex log_index = 0;
  // A re-pin adds thousands, for which a vector would copy and fault in megabytes.
  std::deque<dataplane::Command> dataplane_commands;
  // Turned into engine_messages before the entry is appended.
  std::vector<SessionChange> session_changes;
  std::vector<PendingEngineMessage> engine_messages;
  std::vector<Endpoint> released_endpoints;
  std::vector<PendingResponse> responses;
  std::vector<PendingEvent> events;
  // What the entry takes of the RepinWindow.
  std::size_t repin_batch_size = 0;
};

}  // namespace pomona::control
