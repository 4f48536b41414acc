#include "fleet/pending_legs.hpp"

#include <algorithm>

namespace pomona::fleet {
namespace {

constexpr GroupTime kStepInterval = 1ms;
constexpr std::size_t kLegsPerStep = 256;

}  // namespace

rules::Leg make_leg(const rules::LegDescription& description, const proto::LegState& state) {
  rules::Leg leg;
  static_cast<rules::LegDescription&>(leg) = description;
  leg.is_detached = state.is_detached();
  leg.is_rtcp_detached = state.is_rtcp_detached();
  return leg;
}

rules::LegEndpoints list_kept_claims(const rules::ClaimTable& claims, const rules::Leg& leg,
                                     const rules::LegDescription& next) {
  return leg.shares_endpoint == next.shares_endpoint ? claims.list_claimed_endpoints(leg) : rules::LegEndpoints{};
}

void mark_pending_legs(const rules::RuleTable& table, const rules::CallDescription& call, proto::PutRule& state) {
  const rules::ClaimTable& claims = table.get_claims();
  if (!claims.has_other_groups()) return;
  const rules::Rule* rule = table.find_rule(LegSlot{state.legs(0).slot()});
  for (int index = 0; index < state.legs_size(); ++index) {
    const rules::Leg* current = rule != nullptr ? &rule->get_leg_or_unused(index) : nullptr;
    const bool was_sending = current != nullptr && !current->is_claim_pending;
    proto::LegState& leg = *state.mutable_legs(index);
    const rules::Leg next = make_leg(call.get_leg_or_unused(index), leg);
    const rules::LegEndpoints previous = was_sending ? list_kept_claims(claims, *current, next) : rules::LegEndpoints{};
    const auto lacks_claim = [&](Endpoint endpoint) {
      return std::ranges::count(previous, endpoint) == 0 && !claims.find_own_number(endpoint, next.shares_endpoint) &&
             claims.find_home(endpoint.address);
    };
    leg.set_is_claim_pending(std::ranges::any_of(claims.list_claimed_endpoints(next), lacks_claim));
    // Only a confirmation after the grant counts. Before it, another group's call can use and release the endpoint
    // without revoking this leg.
    if (leg.is_claim_pending() && current != nullptr && (was_sending || current->is_unconfirmed)) {
      leg.set_is_unconfirmed(true);
    }
  }
}

void PendingLegs::start_claims() {
  const auto& pending_slots = context_.table.get_pending_legs();
  const GroupTime now = context_.host.get_time();
  if (pending_slots.empty() || now < next_step_time_) return;
  next_step_time_ = now + kStepInterval;
  for (std::size_t count = std::min(kLegsPerStep, pending_slots.size()); count > 0 && !pending_slots.empty(); --count) {
    const auto next = pending_slots.upper_bound(last_slot_);
    last_slot_ = next != pending_slots.end() ? *next : *pending_slots.begin();
    if (!waiting_slots_.contains(last_slot_)) claim_endpoints(last_slot_);
  }
}

void PendingLegs::claim_endpoints(LegSlot slot) {
  waiting_slots_.erase(slot);
  if (!context_.table.get_pending_legs().contains(slot)) return;
  const rules::Rule& rule = *context_.table.find_rule(slot);
  // The holder may be the pending leg of a stale call, which has only been quicker.
  Demand demand{.kind = Demand::Kind::pending_leg, .request_order = rule.get_request_order()};
  const rules::Leg& leg = rule.get_leg(slot);
  demand.add_leg(context_.claims, leg, 0, proto::CLAIM_MODE_YIELD, [&](Endpoint endpoint, GroupId) {
    return !context_.claims.find_own_number(endpoint, leg.shares_endpoint);
  });
  const Verdict verdict = claimant_.acquire_endpoints(demand);
  if (verdict.is_waiting) {
    waiting_slots_.insert(slot);
    return claimant_.suspend_caller([this, slot] { claim_endpoints(slot); });
  }
  claimant_.detach_lost_targets(slot, demand, verdict);
  context_.host.execute_command([&](proto::Command& command) { command.set_grant_leg(to_underlying(slot)); });
}

}  // namespace pomona::fleet
