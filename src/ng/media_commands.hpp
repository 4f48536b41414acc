// The ng commands that change Call.controls.
#pragma once

#include "ng/replies.hpp"

namespace pomona::ng {

// Applies `command`, for which is_media_command() holds, to `call`, and returns its reply. `dialog` is the call's
// connected one, and `record` describes the call before the command.
Result<Reply> apply_media_command(const Command& command, const proto::Dialog& dialog,
                                  const control::CallRecord& record, proto::Call& call);

// Adds the duration of the file to the `reply` to "play media", from a `record` that has been read after the command.
void add_playback_duration(const Command& command, const control::CallRecord& record, Reply& reply);

}  // namespace pomona::ng
