#pragma once

#include "control/table/replicated_table.hpp"
#include "proto/engine.pb.h"

namespace pomona::control {

// Advances the service_start_time of the call of `report`. Ignores a report of an earlier pin or version.
void store_prompt_start(const proto::PromptStart& report, const Config& config, ReplicatedTable& state);

}  // namespace pomona::control
