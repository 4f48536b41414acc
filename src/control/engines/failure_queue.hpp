#pragma once

#include <array>
#include <map>

#include "control/engines/engine_sessions.hpp"

namespace pomona::control {

// The SessionFailures on which the active has yet to act, at most one per call; and what they show about each engine.
class FailureQueue {
 public:
  struct Failure {
    // Valid until the table changes.
    const rules::Rule* rule = nullptr;
    // That of the call, or of its trial.
    EngineIndex engine{};
    std::string reason;
  };

  FailureQueue(const ReplicatedTable& state, const EngineSessions& sessions)
      : state_(state), table_(state.get_table()), sessions_(sessions) {}

  // Ignores a `report` about an earlier pin or description of its call.
  void add_failure(const proto::SessionFailure& report);
  // Returns first those for which a client or a call's audio waits. Skips the failures of calls that have ended, moved
  // or changed since their report.
  std::optional<Failure> take_failure();
  bool is_empty() const { return entries_.empty(); }
  // Returns whether `engine` has recently reported a recording error. A full or stalled disk concerns all its calls.
  bool fails_recordings(const rules::Engine& engine) const;

 private:
  struct Entry {
    rules::Pin pin;
    std::uint32_t version = 0;
    std::string reason;
  };

  struct RecordingError {
    std::uint64_t engine_incarnation = 0;
    GroupTime time{};
  };

  const ReplicatedTable& state_;
  const rules::RuleTable& table_;
  const EngineSessions& sessions_;
  // By whether the failure can wait, and by the first slot of the call.
  std::map<std::pair<bool, LegSlot>, Entry> entries_;
  // The latest one, by EngineIndex.
  std::array<RecordingError, kMaxEngineCount> recording_errors_{};
};

}  // namespace pomona::control
