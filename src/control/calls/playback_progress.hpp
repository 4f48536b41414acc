#pragma once

#include "common/time.hpp"
#include "proto/call.pb.h"
#include "proto/engine.pb.h"

namespace pomona::control {

// Gives the ready playbacks and digits of `call` their start times, and removes the finished ones. `age` is the time
// since the call was created. Returns whether that changes `call`.
bool apply_playback_report(const proto::PlaybackReport& report, Duration age, proto::Call& call);

// Returns the report of the playbacks and digits that have ended by their schedule, when `call` has `age`.
proto::PlaybackReport list_finished_media(const proto::Call& call, Duration age);

}  // namespace pomona::control
