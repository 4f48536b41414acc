#include "control/table/previous_rule.hpp"

namespace pomona::control {
namespace {

bool has_same_endpoints(const rules::LegDescription& left, const rules::LegDescription& right) {
  return left.remote == right.remote && left.remote_rtcp == right.remote_rtcp;
}

}  // namespace

bool changes_forwarding(const rules::Rule& rule, const rules::CallDescription& previous) {
  for (std::size_t index = 0; index < rule.legs.size(); ++index) {
    const rules::LegDescription& leg = previous.get_leg_or_unused(index);
    if (leg.has_blocks || (leg.remote.is_specified() && !has_same_endpoints(leg, rule.legs[index]))) return true;
  }
  return rule.is_direct();
}

rules::Rule make_previous_rule(const rules::RuleTable& table, const rules::Rule& rule, const proto::UndoRecord& undo) {
  proto::PutRule state;
  rules::encode_rule(rule, state);
  rules::Rule previous;
  rules::decode_rule(state, rules::parse_call_description(undo.previous_call()), previous);
  for (std::size_t index = 0; index < rule.legs.size(); ++index) {
    rules::Leg& leg = previous.legs[index];
    const rules::Leg& updated_leg = rule.legs[index];
    // The engine sends under the new formats as soon as it accepts them.
    if (!rule.is_direct() && index < kMaxLegCount) {
      leg.payload_types = updated_leg.payload_types;
      leg.remote_payload_types = updated_leg.remote_payload_types;
      leg.ptime_ms = updated_leg.ptime_ms;
    }
    const bool was_suspended = (undo.suspended_leg_mask() & 1U << index) != 0;
    if (has_same_endpoints(leg, updated_leg)) continue;
    // TentativeChanges reserves the endpoint within this group, but its claim has been released.
    const bool is_reserved = !was_suspended && !leg.shares_endpoint && !table.get_claims().has_other_groups();
    if (!is_reserved || leg.is_unconfirmed) leg.remote = leg.remote_rtcp = {};
    leg.is_detached = false;
    // The undo record does not say whether another call had taken the RTCP endpoint.
    leg.is_rtcp_detached = leg.remote_rtcp != leg.remote;
  }
  return previous;
}

}  // namespace pomona::control
