#pragma once

#include "lab/channel/messages.hpp"
#include "lab/node/run_log.hpp"

namespace pomona::lab {

struct NetworkRules {
  // By group.
  std::vector<std::vector<LinkRule>> link_rules;
  std::vector<ProxyRule> proxy_rules;
};

bool is_network_fault(FaultAction action);

// Translates those of `faults` that have not ended into the rules of the segments and proxies.
NetworkRules make_network_rules(const ClusterPlan& plan, const std::vector<AppliedFault>& faults);

}  // namespace pomona::lab
