#pragma once

#include <deque>
#include <variant>
#include <vector>

#include "control/effects.hpp"
#include "replication/state_machine.hpp"
#include "rules/rule.hpp"

namespace pomona::control {

// A leg that has lost its RTP or RTCP endpoint to another call.
struct DetachedLeg {
  rules::CallKey call_key{};
  std::uint32_t call_version = 0;
  LegSlot slot{};
};

struct WaitingRequest {
  RequestId id{};
  Request request;
  // The end of its admission timeout.
  TimePoint deadline;
};

struct PendingResponse {
  RequestId request{};
  Response response;
  bool waits_for_drain = false;
  // The endpoints whose drains it waits for, beyond the drain interval. Without a value, it waits for all.
  std::optional<std::vector<Endpoint>> drain_endpoints;
  // False if it acknowledges nothing, and has to be available while the disks are not.
  bool waits_for_sync = true;
  bool includes_statistics = false;
  // The call that the response describes, if there is one.
  std::optional<rules::CallKey> call_key;
  // It waits until the call's engine has accepted the call, or the engines have refused it.
  bool waits_for_acceptance = false;
  // It waits until every worker has the committed rules, so that no later packet meets an earlier one.
  bool waits_for_workers = false;
  // The data plane barrier that shows that; 0 if it needs none.
  std::uint64_t barrier = 0;
  // Its request has changed nothing, because it repeats an earlier one.
  bool is_repetition = false;
  // Set if an engine can refuse the change.
  std::optional<proto::UndoRecord> undo;
};

struct PendingEngineMessage {
  ConnectionId connection{};
  // A serialized RelayMessage.
  std::string payload;
  // Set for a SessionBatch: how long it may wait for another message to the same engine.
  std::optional<Duration> max_delay;
};

struct PendingEvent {
  Event event;
  // If set, event.duration runs from here to the commit.
  std::optional<TimePoint> start_time;
};

// A change of the table that concerns the engine of `pin`.
struct SessionChange {
  enum class Type : std::uint8_t {
    // The call has got the pin, or another description.
    update,
    // The call has left the pin.
    move,
    erasure,
  };

  Type type{};
  rules::Pin pin;
  rules::CallKey call_key{};
};

// The effects of one log entry, which are withheld until it is committed.
struct Transaction {
  replication::LogIndex log_index = 0;
  TimePoint append_time;
  // The table's revision after the entry.
  rules::Revision revision = 0;
  // A re-pin adds thousands, for which a vector would copy and fault in megabytes.
  std::deque<dataplane::Command> dataplane_commands;
  // Turned into engine_messages before the entry is appended.
  std::vector<SessionChange> session_changes;
  std::vector<PendingEngineMessage> engine_messages;
  std::vector<Endpoint> released_endpoints;
  std::vector<PendingResponse> responses;
  std::vector<PendingEvent> events;
  std::vector<EndedCall> ended_calls;
  // A snapshot replaces the table, and may undo uncommitted entries.
  bool resets_table = false;
  // What the entry takes of the RepinWindow.
  std::size_t repin_batch_size = 0;
};

}  // namespace pomona::control
