#pragma once

#include "agent/backend_call.hpp"

namespace pomona::agent {

// Counts the further calls that the engine can hold, by creating them one at a time. The destructor deletes them.
class CapacityProbe {
 public:
  CapacityProbe(BackendDriver& driver, std::uint32_t max_call_count)
      : driver_(driver), max_call_count_(max_call_count) {}

  // Returns the count once the engine has refused a call or accepted `max_call_count`.
  std::optional<std::uint32_t> poll_result();

 private:
  BackendDriver& driver_;
  std::uint32_t max_call_count_;
  std::deque<BackendCall> calls_;
};

}  // namespace pomona::agent
