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
  bool includes_statistics = false;
  // If set, the response describes this call and waits for its engines. Otherwise it waits for all engines.
  std::optional<rules::CallKey> call_key;
  // It waits for all engines although it has a call_key.
  bool waits_for_all_engines = false;
  // It confirms a setup, an update or a teardown.
  bool is_write = false;
  // It waits until the call's engine has accepted the call, or the engines have refused it.
  bool waits_for_acceptance = false;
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

// An anchor or checkpoint that takes effect once the call's engine has stored it.
struct PendingMapping {
  dataplane::SetMapping command;
  rules::CallKey call_key{};
  rules::Pin pin;
  rules::Revision revision = 0;
};

struct PendingEvent {
  Event event;
  // If set, event.duration runs from here to the commit.
  std::optional<TimePoint> start_time;
};

// A change of the table that an engine has to store.
struct RecordChange {
  enum class Type : std::uint8_t {
    rule,
    // A mapping or a recording part.
    media_state,
    // The call has left `pin`.
    move,
    erasure,
    request_tombstone,
    // A request_tombstone for every engine.
    broadcast_tombstone,
  };

  Type type{};
  // The call's pin at the time of the change.
  rules::Pin pin;
  // A CallKey, or the key of a request's tombstone.
  std::uint64_t key = 0;
  // Of a tombstone that is sent again. 0 for a new one.
  std::uint32_t deadline_s = 0;
};

// The effects of one log entry, which are withheld until it is committed.
struct Transaction {
  replication::LogIndex log_index = 0;
  // The table's revision after the entry.
  rules::Revision revision = 0;
  // A re-pin adds thousands, for which a vector would copy and fault in megabytes.
  std::deque<dataplane::Command> dataplane_commands;
  std::vector<PendingMapping> mappings;
  // Turned into engine_messages before the entry is appended.
  std::vector<RecordChange> record_changes;
  bool changes_roster = false;
  bool has_urgent_mapping = false;
  std::vector<PendingEngineMessage> engine_messages;
  std::vector<Endpoint> released_endpoints;
  std::vector<PendingResponse> responses;
  std::vector<PendingEvent> events;
  // What the entry takes of the RepinWindow.
  std::size_t repin_batch_size = 0;
};

}  // namespace pomona::control
