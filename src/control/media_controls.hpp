#pragma once

#include <memory>

#include "control/packet_filter.hpp"
#include "rules/rule.hpp"

namespace pomona::control {

// Returns null unless the call blocks packets of that leg.
std::shared_ptr<const dataplane::PacketFilter> create_packet_filter(const rules::Rule& rule, int leg_index);

}  // namespace pomona::control
