#pragma once

#include <functional>
#include <vector>

#include "placement/capacity_plan.hpp"

namespace pomona::control {

// Limits how many recorded or transcoded calls a drain has in transit. An engine sets such calls up one by one, for a
// few milliseconds each, and a call has no audio while it waits for its turn.
class DrainWindow {
 public:
  // Removes the `moves` that must wait. The caller must execute the others. `is_in_transit` returns whether an earlier
  // call still waits for its new engine.
  void admit_moves(std::vector<placement::Move>& moves, const std::function<bool(rules::CallKey)>& is_in_transit,
                   TimePoint now);

 private:
  struct Entry {
    rules::CallKey key;
    TimePoint move_time;
  };

  std::vector<Entry> entries_;
};

}  // namespace pomona::control
