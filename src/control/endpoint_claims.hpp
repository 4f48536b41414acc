// Keeps each SBC endpoint with one leg, unless the legs share it.
#pragma once

#include "control/replicated_table.hpp"

namespace pomona::control {

// Returns a call other than `rule` that `leg` would displace by claiming `endpoint`. `rule` is the leg's, if it exists.
const rules::Rule* find_displaced_call(const rules::RuleTable& table, const rules::Rule* rule,
                                       const rules::LegDescription& leg, Endpoint endpoint);

// Sets in `state` whether `leg` of `rule` is detached and confirmed once it has `description`.
void apply_endpoint_claim(const rules::RuleTable& table, const rules::Rule& rule, const rules::Leg& leg,
                          const rules::LegDescription& description, EndpointClaim claim, proto::LegState& state);

void report_detached_call(ReplicatedTable& state, const rules::Rule& rule);

// Takes the endpoints of `rule`, which has just been put, from the legs of other calls. Returns those legs.
std::vector<DetachedLeg> claim_endpoints(ReplicatedTable& state, const rules::Rule& rule);

}  // namespace pomona::control
