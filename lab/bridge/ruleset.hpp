#pragma once

#include <set>

#include "lab/node/node.hpp"

namespace pomona::lab {

// The `source` and `destination` of LinkRule objects.
using LinkSet = std::set<std::pair<std::optional<MacAddress>, std::optional<MacAddress>>>;

// Returns an nftables script that replaces the rules of `group`. Frames that match one of `cut_rules` are dropped.
// Other unicast frames on `redirected_links` leave through the interface `redirect_interface`, not their bridge port.
std::string format_ruleset(const ClusterPlan& plan, std::uint32_t group, const std::vector<LinkRule>& cut_rules,
                           const LinkSet& redirected_links, std::string_view redirect_interface);

}  // namespace pomona::lab
