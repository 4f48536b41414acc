#pragma once

#include "control/table/replicated_table.hpp"
#include "proto/engine.pb.h"

namespace pomona::control {

// A rule keeps the first parts of its recording, up to these limits. A part with an empty path stands for the rest.
inline constexpr std::size_t kMaxRecordingPartCount = 256;
inline constexpr std::size_t kMaxRecordingPathSize = 512;

// Appends the files of `report` that its call does not list yet.
void store_recording_parts(const proto::RecordingReport& report, const std::string& engine_name, const Config& config,
                           ReplicatedTable& state);

}  // namespace pomona::control
