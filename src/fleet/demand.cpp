#include "fleet/demand.hpp"

namespace pomona::fleet {

EndpointUse get_endpoint_use(const rules::LegDescription& leg, Endpoint endpoint) {
  if (endpoint == leg.remote) return EndpointUse::rtp;
  return rules::is_default_rtcp_endpoint(endpoint, leg.remote) ? EndpointUse::default_rtcp : EndpointUse::rtcp;
}

void Demand::add_leg(const rules::ClaimTable& claims, const rules::Leg& leg, std::size_t leg_index,
                     proto::ClaimMode mode, absl::FunctionRef<bool(Endpoint, GroupId home)> is_needed) {
  for (const Endpoint endpoint : claims.list_claimed_endpoints(leg)) {
    const std::optional<rules::ClaimTable::Home> home = claims.find_home(endpoint.address);
    if (!home || !is_needed(endpoint, home->group)) continue;
    const EndpointUse use = get_endpoint_use(leg, endpoint);
    // RTP from a candidate says nothing about an unrelated RTCP endpoint.
    const bool yields = use == EndpointUse::rtcp && mode == proto::CLAIM_MODE_IF_SILENT;
    targets.push_back({endpoint, use, yields ? proto::CLAIM_MODE_YIELD : mode, static_cast<std::uint8_t>(leg_index),
                       leg.shares_endpoint});
  }
}

}  // namespace pomona::fleet
