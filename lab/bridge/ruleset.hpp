#pragma once

#include "lab/node/node.hpp"

namespace pomona::lab {

// Returns an nftables script that replaces the rules of `group`. Frames on a cut link are dropped. Unicast frames on
// an impaired link leave through the interface `redirect_interface` instead of their bridge port.
std::string format_ruleset(const ClusterPlan& plan, std::uint32_t group, const std::vector<LinkRule>& rules,
                           std::string_view redirect_interface);

}  // namespace pomona::lab
