// The JSON form of Call.controls.
#pragma once

#include "api/json_field.hpp"
#include "proto/call.pb.h"

namespace pomona::api {

// Applies the controls in `legs`, the array of a request. Adding a playback or digits requires a `request_id`, and has
// no effect if the call has those of that request already.
void read_leg_controls(const Field& legs, std::optional<std::uint64_t> request_id, proto::Call& call);
// Applies `record` and `recording_paused` of `service`, the object of a request.
void read_recording(const Field& service, proto::Call& call);

// Adds the controls that are set to the `object` of a leg.
void add_leg_controls(const proto::Call& call, int leg_index, boost::json::object& object);

}  // namespace pomona::api
