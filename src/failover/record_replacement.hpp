#pragma once

#include "failover/group_state.hpp"

namespace pomona::failover {

// One attempt to replace the stored value without the votes that it asks for. The attempt first challenges the stored
// record. A running group clears a challenge and overwrites any value that is not its record, which ends the attempt.
class RecordReplacement {
 public:
  // The store must have answered.
  explicit RecordReplacement(GroupState& state) : state_(state), start_time_(state.now) {}

  // Requests the write that is due, and returns the outcome once there is one. `is_needed` = false ends the attempt.
  std::optional<Result<>> poll_outcome(bool is_needed);

 private:
  GroupState& state_;
  TimePoint start_time_;
};

}  // namespace pomona::failover
