#pragma once

#include <set>

#include "lab/node/node.hpp"

namespace pomona::lab {

// The `source` and `destination` of LinkRule objects.
using LinkSet = std::set<std::pair<std::optional<MacAddress>, std::optional<MacAddress>>>;

// The packet mark of a redirected frame. MAC addresses do not identify its ports, because the virtual MAC moves.
struct RedirectMark {
  static constexpr std::uint32_t kFieldLimit = 1 << 11;

  std::uint32_t group = 0;
  // Indexes into list_bridge_hosts().
  std::uint32_t ingress = 0;
  std::uint32_t egress = 0;

  std::uint32_t encode_value() const { return ((group + 1) * kFieldLimit + ingress) * kFieldLimit + egress; }
  static RedirectMark decode_value(std::uint32_t value) {
    return {value / kFieldLimit / kFieldLimit - 1, value / kFieldLimit % kFieldLimit, value % kFieldLimit};
  }
};

// Returns an nftables script that replaces the rules of `group`. Frames that match one of `cut_rules` are dropped.
// Other unicast frames on `redirected_links` leave through the interface `redirect_interface`, not their bridge port,
// with a RedirectMark.
std::string format_ruleset(const ClusterPlan& plan, std::uint32_t group, const std::vector<LinkRule>& cut_rules,
                           const LinkSet& redirected_links, std::string_view redirect_interface);

}  // namespace pomona::lab
