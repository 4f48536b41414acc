#pragma once

#include "control/requests.hpp"

namespace pomona::api {

inline proto::Call parse_description(const control::CallRecord& record) {
  proto::Call call;
  check_invariant(call.ParseFromString(record.description) && std::cmp_equal(call.legs_size(), record.legs.size()),
                  "a call record holds a serialized call with as many legs as the record");
  return call;
}

}  // namespace pomona::api
