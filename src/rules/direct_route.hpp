// Decides from a call's description whether its media can go from leg to leg. See docs/media.md.
#pragma once

#include <optional>

#include "common/payload_type_map.hpp"
#include "proto/call.pb.h"

namespace pomona::rules {

bool needs_engine(const proto::Call& call);

// For the packets that arrive on leg `index` of a call with two legs. Returns nullopt if the other leg cannot receive
// all of them with only a change of the payload type.
std::optional<PayloadTypeMap> map_payload_types(const proto::Call& call, int index);

}  // namespace pomona::rules
