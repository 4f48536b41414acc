#pragma once

#include <map>

#include "control/engines/engine_sessions.hpp"

namespace pomona::control {

// The SessionFailures on which the active has yet to act, at most one per call.
class FailureQueue {
 public:
  struct Failure {
    // Valid until the table changes.
    const rules::Rule* rule = nullptr;
    std::string reason;
  };

  FailureQueue(const rules::RuleTable& table, const EngineSessions& sessions) : table_(table), sessions_(sessions) {}

  // Ignores a `report` about an earlier pin or description of its call.
  void add_failure(const proto::SessionFailure& report);
  // Skips the failures of calls that have ended, moved or changed since their report.
  std::optional<Failure> take_failure();
  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    rules::Pin pin;
    std::uint32_t version = 0;
    std::string reason;
  };

  const rules::RuleTable& table_;
  const EngineSessions& sessions_;
  // By the first slot of the call.
  std::map<LegSlot, Entry> entries_;
};

}  // namespace pomona::control
