#include "control/endpoints/endpoint_claims.hpp"

namespace pomona::control {
namespace {

void claim_endpoint(ReplicatedTable& state, const rules::Rule& rule, const rules::Leg& leg, Endpoint endpoint,
                    std::vector<DetachedLeg>& detached_legs) {
  const rules::RuleTable& table = state.get_table();
  const auto detach_rtcp = [&](LegSlot slot) {
    state.execute_command([&](proto::Command& command) { command.set_detach_rtcp(to_underlying(slot)); });
  };
  // If several holders precede `leg`, all of those share the endpoint. That also holds for the legs of one call.
  while (true) {
    const LegSlot slot = table.find_endpoint_holders(endpoint).front();
    const rules::Rule& holder = *table.find_rule(slot);
    const rules::Leg& other = holder.get_leg(slot);
    if (slot == leg.slot || (leg.shares_endpoint && other.shares_endpoint)) return;
    if (other.remote == endpoint && (&holder == &rule || rules::is_default_rtcp_endpoint(endpoint, leg.remote))) {
      return detach_rtcp(leg.slot);
    }
    if (&holder != &rule) detached_legs.push_back({holder.get_key(), holder.version, slot});
    if (other.remote != endpoint) {
      detach_rtcp(slot);
      continue;
    }
    report_detached_call(state, holder);
    state.execute_command([&](proto::Command& command) { command.set_detach_leg(to_underlying(slot)); });
  }
}

bool is_displaced(const rules::Leg& holder, const rules::LegDescription& leg, Endpoint endpoint) {
  return !(leg.shares_endpoint && holder.shares_endpoint) && !rules::is_default_rtcp_endpoint(endpoint, holder.remote);
}

const rules::Leg& get_leg(const rules::RuleTable& table, LegSlot slot) { return table.find_rule(slot)->get_leg(slot); }

}  // namespace

std::vector<LegSlot> list_displaced_legs(const rules::RuleTable& table, std::optional<LegSlot> slot,
                                         const rules::LegDescription& leg, Endpoint endpoint) {
  std::vector<LegSlot> slots;
  for (const LegSlot holder : table.find_endpoint_holders(endpoint)) {
    if (holder != slot && is_displaced(get_leg(table, holder), leg, endpoint)) slots.push_back(holder);
  }
  return slots;
}

const rules::Rule* find_displaced_call(const rules::RuleTable& table, const rules::Rule* rule,
                                       const rules::LegDescription& leg, Endpoint endpoint) {
  for (const LegSlot slot : table.find_endpoint_holders(endpoint)) {
    const rules::Rule* holder = table.find_rule(slot);
    if (holder != rule && is_displaced(holder->get_leg(slot), leg, endpoint)) return holder;
  }
  return nullptr;
}

void apply_endpoint_claim(const rules::RuleTable& table, const rules::Rule& rule, const rules::Leg& leg,
                          const rules::LegDescription& description, std::optional<EndpointClaim> claim,
                          proto::LegState& state) {
  const auto yields_endpoint = [&](Endpoint endpoint) {
    return claim == EndpointClaim::wait && find_displaced_call(table, &rule, description, endpoint) != nullptr;
  };
  const bool renews_remote = claim || description.remote != leg.remote;
  if (renews_remote) {
    state.set_is_detached(yields_endpoint(description.remote));
    state.clear_is_unconfirmed();
    state.clear_awaits_groups();
  }
  if (renews_remote || description.remote_rtcp != leg.remote_rtcp) {
    state.set_is_rtcp_detached(yields_endpoint(description.remote_rtcp));
  }
}

EndpointClaims list_restoring_claims(const rules::Rule& rule, const rules::CallDescription& call) {
  EndpointClaims claims;
  for (std::size_t index = 0; index < rule.legs.size(); ++index) {
    const rules::LegDescription& leg = call.get_leg_or_unused(index);
    if (leg.remote != rule.legs[index].remote || leg.remote_rtcp != rule.legs[index].remote_rtcp) {
      claims[index] = EndpointClaim::wait;
    }
  }
  return claims;
}

bool apply_waiting_setup(const rules::RuleTable& table, const rules::CallDescription& call, proto::PutRule& state) {
  for (int index = 0; const rules::LegDescription& leg : call.legs) {
    const std::vector<LegSlot> holders = list_displaced_legs(table, std::nullopt, leg, leg.remote);
    if (std::ranges::any_of(holders, [&](LegSlot slot) { return get_leg(table, slot).direction == proto::RECVONLY; })) {
      return false;
    }
    proto::LegState& leg_state = *state.mutable_legs(index++);
    leg_state.set_is_detached(!holders.empty());
    leg_state.set_is_rtcp_detached(find_displaced_call(table, nullptr, leg, leg.remote_rtcp) != nullptr);
  }
  return true;
}

std::vector<LegSlot> list_challenged_legs(const rules::RuleTable& table, const rules::Rule& rule,
                                          const EndpointClaims& claims) {
  std::vector<LegSlot> slots;
  for (std::size_t index = 0; const rules::Leg& leg : rule.legs) {
    if (claims[index++] != EndpointClaim::wait || !leg.is_detached) continue;
    for (const LegSlot slot : list_displaced_legs(table, leg.slot, leg, leg.remote)) {
      const rules::Leg& holder = get_leg(table, slot);
      if (holder.direction == proto::SENDRECV && holder.remote == leg.remote) slots.push_back(slot);
    }
  }
  return slots;
}

void challenge_leg(ReplicatedTable& state, LegSlot slot, FeatureLevel feature_level) {
  state.execute_command([&](proto::Command& command) {
    feature_level >= FeatureLevel::release_0_3_1 ? command.set_challenge_leg(to_underlying(slot))
                                                 : command.set_mark_unconfirmed(to_underlying(slot));
  });
}

void report_detached_call(ReplicatedTable& state, const rules::Rule& rule) {
  state.get_transaction().events.push_back({{.type = Event::Type::call_detached,
                                             .subject = std::string(rule.get_id()),
                                             .cause = "endpoint_reused",
                                             .call_count = 1}});
}

std::vector<DetachedLeg> claim_endpoints(ReplicatedTable& state, const rules::Rule& rule) {
  std::vector<DetachedLeg> detached_legs;
  for (const rules::Leg& leg : rule.legs) {
    for (const Endpoint endpoint : leg.list_held_endpoints()) claim_endpoint(state, rule, leg, endpoint, detached_legs);
  }
  return detached_legs;
}

}  // namespace pomona::control
