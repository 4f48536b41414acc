#pragma once

#include "common/call_legs.hpp"
#include "control/requests.hpp"

namespace pomona::api {

inline proto::Call parse_description(const control::CallRecord& record) {
  proto::Call call;
  check_invariant(
      call.ParseFromString(record.description) && std::cmp_less_equal(get_leg_count(call), record.legs.size()),
      "a call record holds a serialized call with at most as many legs as the record");
  return call;
}

}  // namespace pomona::api
