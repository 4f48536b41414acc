// The ng commands that change Call.controls.
#pragma once

#include "ng/call_session.hpp"
#include "ng/replies.hpp"

namespace pomona::ng {

// Applies `command`, for which is_media_command() holds, to `session`, and returns its reply. `record` describes the
// call before the command.
Result<Reply> apply_media_command(const Command& command, control::Fingerprint fingerprint,
                                  const control::CallRecord& record, CallSession& session);

// Adds the duration of the file to the `reply` to "play media", from a `record` that has been read after the command.
void add_playback_duration(const Command& command, const control::CallRecord& record, Reply& reply);

}  // namespace pomona::ng
