// The JSON form of a call.
#pragma once

#include <boost/json/object.hpp>

#include "control/requests.hpp"

namespace pomona::api {

// Parses and validates the body of a PUT.
Result<proto::Call> parse_call(std::string_view id, std::string_view body);

// Returns `call` with the fields that `body` names replaced. Legs are matched by index. `request_id` is the same only
// for repetitions of a request; see read_leg_controls.
Result<proto::Call> patch_call(proto::Call call, std::string_view body, std::optional<std::uint64_t> request_id = {});

// Returns what the relay assigned: engine, virtual endpoints and SSRCs.
boost::json::object format_call_summary(const control::CallRecord& record);

// Returns the summary, the description and any statistics.
boost::json::object format_call(const control::CallRecord& record);

}  // namespace pomona::api
