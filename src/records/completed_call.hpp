#pragma once

#include "control/ended_call.hpp"
#include "records/call_quality.hpp"

namespace pomona::records {

// An ended call, and the final statistics of those legs whose workers have reported them.
struct CompletedCall {
  control::EndedCall end;
  LegRecords legs;
};

}  // namespace pomona::records
