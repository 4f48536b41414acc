// Keeps each SBC endpoint with one leg, unless the legs share it.
#pragma once

#include "control/table/replicated_table.hpp"

namespace pomona::control {

// Returns the request_order of `call`, unless it repeats that of `rule` and so says nothing about when it was sent.
inline std::optional<std::uint64_t> find_new_request_order(const rules::CallDescription& call,
                                                           const rules::Rule* rule) {
  return rule != nullptr && rule->get_request_order() == call.request_order ? std::nullopt : call.request_order;
}

// Returns the legs, other than that in `slot`, that `leg` would displace by claiming `endpoint`.
std::vector<LegSlot> list_displaced_legs(const rules::RuleTable& table, std::optional<LegSlot> slot,
                                         const rules::LegDescription& leg, Endpoint endpoint);

// Returns a call other than `rule` that `leg` would displace by claiming `endpoint`. `rule` is the leg's, if it exists.
const rules::Rule* find_displaced_call(const rules::RuleTable& table, const rules::Rule* rule,
                                       const rules::LegDescription& leg, Endpoint endpoint);

// Sets in `state` whether `leg` of `rule` is detached and confirmed once it has `description`.
void apply_endpoint_claim(const rules::RuleTable& table, const rules::Rule& rule, const rules::Leg& leg,
                          const rules::LegDescription& description, std::optional<EndpointClaim> claim,
                          proto::LegState& state);

// Returns the claims of an update that gives `rule` its earlier description `call` again.
EndpointClaims list_restoring_claims(const rules::Rule& rule, const rules::CallDescription& call);

// Sets in `state` whether the legs of the new call `call` are detached, if they claim with EndpointClaim::wait.
// Returns false if a holder only receives. It could not confirm itself, so its audio might reach the new call.
bool apply_waiting_setup(const rules::RuleTable& table, const rules::CallDescription& call, proto::PutRule& state);

// Returns the legs that hold the endpoints for which `rule` waits, and that can confirm themselves.
std::vector<LegSlot> list_challenged_legs(const rules::RuleTable& table, const rules::Rule& rule,
                                          const EndpointClaims& claims);

// Mutes the leg in `slot` until its SBC sends a packet that cannot be among the last ones of an ended call.
void challenge_leg(ReplicatedTable& state, LegSlot slot, FeatureLevel feature_level);

void report_detached_call(ReplicatedTable& state, const rules::Rule& rule);

// Takes the endpoints of `rule`, which has just been put, from the legs of other calls. Returns those legs.
std::vector<DetachedLeg> claim_endpoints(ReplicatedTable& state, const rules::Rule& rule);

}  // namespace pomona::control
