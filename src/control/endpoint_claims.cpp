#include "control/endpoint_claims.hpp"

#include "control/missing_copies.hpp"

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
    // A stale call may have ended or left the endpoint. Otherwise the merge of its engine's record reports it.
    if (!may_be_stale(state, holder)) report_detached_call(state, holder);
    state.execute_command([&](proto::Command& command) { command.set_detach_leg(to_underlying(slot)); });
  }
}

}  // namespace

const rules::Rule* find_displaced_call(const rules::RuleTable& table, const rules::Rule* rule,
                                       const rules::LegDescription& leg, Endpoint endpoint) {
  for (const LegSlot slot : table.find_endpoint_holders(endpoint)) {
    const rules::Rule* holder = table.find_rule(slot);
    const rules::Leg& other = holder->get_leg(slot);
    if (holder != rule && !(leg.shares_endpoint && other.shares_endpoint) &&
        !rules::is_default_rtcp_endpoint(endpoint, other.remote)) {
      return holder;
    }
  }
  return nullptr;
}

void apply_endpoint_claim(const rules::RuleTable& table, const rules::Rule& rule, const rules::Leg& leg,
                          const rules::LegDescription& description, EndpointClaim claim, proto::LegState& state) {
  using enum EndpointClaim;
  const bool renews_leg = claim == if_changed_or_free || claim == always || claim == if_free;
  const bool changes_remote = description.remote != leg.remote;
  const bool changes_rtcp = changes_remote || description.remote_rtcp != leg.remote_rtcp;
  const auto yields_endpoint = [&](Endpoint endpoint, bool is_changed) {
    if (claim == always || (is_changed && (claim == if_changed || claim == if_changed_or_free))) return false;
    const rules::Rule* holder = find_displaced_call(table, &rule, description, endpoint);
    if (holder == nullptr) return false;
    return claim == after_first_packet || std::ranges::none_of(holder->legs, [&](const rules::Leg& other) {
             return other.is_unconfirmed && (other.remote == endpoint || other.remote_rtcp == endpoint);
           });
  };
  if (changes_remote || renews_leg) {
    state.set_is_detached(yields_endpoint(description.remote, changes_remote));
    state.set_is_unconfirmed(claim == after_first_packet || (claim == if_changed_and_free && leg.is_unconfirmed));
    state.clear_confirmation_token();
  }
  if (changes_rtcp || renews_leg) state.set_is_rtcp_detached(yields_endpoint(description.remote_rtcp, changes_rtcp));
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
