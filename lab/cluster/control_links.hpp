#pragma once

#include "lab/proxy/fault_proxy.hpp"

namespace pomona::lab {

struct ControlLink {
  // The machine whose proxy carries the link.
  std::uint32_t host_index = 0;
  // `listen_endpoint` is unset; ClusterPlan::proxy_routes has it.
  ProxyLink link;
};

// Returns the control links that a fault of the scenario can touch; under `up`, all of them. The others stay direct,
// so that the proxy does not add to measured latency.
std::vector<ControlLink> list_proxied_links(const ClusterPlan& plan);

}  // namespace pomona::lab
