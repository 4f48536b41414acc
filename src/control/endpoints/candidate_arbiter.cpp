#include "control/endpoints/candidate_arbiter.hpp"

#include "control/endpoints/claim_service.hpp"
#include "control/endpoints/endpoint_claims.hpp"

namespace pomona::control {
namespace {

const rules::Rule* find_reported_rule(const rules::RuleTable& table, LegSlot slot, Ssrc ssrc) {
  const rules::Rule* rule = table.find_rule(slot);
  return rule != nullptr && rule->get_leg(slot).ssrc == ssrc ? rule : nullptr;
}

bool has_same_endpoints(const proto::Leg& leg, const proto::Leg& candidate) {
  return leg.has_remote() && to_endpoint(leg.remote()) == to_endpoint(candidate.remote()) &&
         to_endpoint(leg.remote_rtcp()) == to_endpoint(candidate.remote_rtcp()) &&
         leg.rtcp_mux() == candidate.rtcp_mux();
}

// The two candidates come from one offer and answer, so the peer takes its formats along if it keeps its endpoint.
rules::CallDescription swap_candidate(proto::Call call, int selected_index) {
  for (int index = 0; index < call.candidate_legs_size(); ++index) {
    proto::Leg& leg = *call.mutable_legs(index);
    proto::Leg& candidate = *call.mutable_candidate_legs(index);
    if (rules::is_offered_endpoint(candidate)) continue;
    if (index != selected_index && !has_same_endpoints(leg, candidate)) continue;
    candidate.set_shares_endpoint(leg.shares_endpoint());
    leg.Swap(&candidate);
  }
  return call;
}

bool may_use_endpoints(const rules::LegDescription& leg, const Config& config, const rules::RuleTable& table) {
  return std::ranges::all_of(std::array{leg.remote, leg.remote_rtcp}, [&](Endpoint endpoint) {
    return !config.virtual_endpoints.contains(endpoint.address) && may_serve_address(config, table, endpoint.address);
  });
}

}  // namespace

void set_candidates(const rules::Rule& rule, int index, dataplane::SetLeg& command) {
  const rules::Leg& leg = rule.legs[index];
  if (leg.is_detached) command.candidates[0] = leg.remote;
  if (!leg.has_candidate) return;
  const proto::Call call = rules::parse_call(rule.call);
  const proto::Leg& candidate = call.candidate_legs(index);
  (rules::is_offered_endpoint(candidate) ? command.offered_remote : command.candidates[1]) =
      to_endpoint(candidate.remote());
}

std::optional<UpdateCall> prefer_held_endpoint(const rules::RuleTable& table, const rules::Rule& rule,
                                               const UpdateCall& request) {
  for (int index = 0; index < std::ssize(rule.legs); ++index) {
    const rules::LegDescription& leg = request.call.get_leg_or_unused(index);
    if (!leg.has_candidate || request.claims[index] != EndpointClaim::wait || !rule.legs[index].holds_endpoint() ||
        find_displaced_call(table, &rule, leg, leg.remote) == nullptr) {
      continue;
    }
    proto::Call call = rules::parse_call(request.call.serialized);
    if (to_endpoint(call.candidate_legs(index).remote()) != rule.legs[index].remote) continue;
    UpdateCall update = request;
    update.call = swap_candidate(std::move(call), index);
    update.claims[index].reset();
    return update;
  }
  return std::nullopt;
}

std::optional<dataplane::CheckHolder> select_candidate(const dataplane::CandidateHeard& report, const Config& config,
                                                       ReplicatedTable& state, ClaimService& claims) {
  const rules::RuleTable& table = state.get_table();
  const rules::Rule* rule = find_reported_rule(table, report.slot, report.ssrc);
  if (rule == nullptr) return std::nullopt;
  // A revert would undo the swap, and restore the wrong version.
  if (table.find_undo_record(rule->get_first_slot()) != nullptr) return std::nullopt;
  const int index = rule->get_leg_index(report.slot);
  dataplane::SetLeg current;
  set_candidates(*rule, index, current);
  if (std::ranges::count(current.candidates, report.source) == 0) return std::nullopt;

  const bool is_swap = report.source != rule->legs[index].remote;
  const rules::CallDescription call = is_swap ? swap_candidate(rules::parse_call(rule->call), index)
                                              : rules::parse_call_description(rule->call.get_bytes());
  const rules::LegDescription& leg = call.get_leg_or_unused(index);
  if (!may_use_endpoints(leg, config, table)) return std::nullopt;
  const std::vector<LegSlot> holders = list_displaced_legs(table, report.slot, leg, leg.remote);
  // A request_order proves that a holder is the newer call. But the setup that took the endpoint may have been refused.
  const bool yields = !is_swap && rule->has_request_order;
  if (yields && !holders.empty()) return std::nullopt;
  // Legs that share an endpoint have all named it, and the call's other leg is no rival.
  if (holders.size() > 1 || (holders.size() == 1 && table.find_rule(holders[0]) == rule)) return std::nullopt;
  if (holders.size() == 1 && report.silent_holder != holders[0]) return dataplane::CheckHolder{holders[0], report};

  proto::PutRule command;
  rules::encode_rule(*rule, command);
  if (is_swap) command.set_version(rule->version + 1);
  // The call is then unpinned, and gets an engine like any other such call.
  if (call.needs_engine) command.clear_direct_token();
  proto::LegState& leg_state = *command.mutable_legs(index);
  apply_endpoint_claim(table, *rule, rule->legs[index], leg, EndpointClaim::take, leg_state);
  // The report says nothing about the RTCP endpoint.
  const rules::Rule* rtcp_holder = find_displaced_call(table, rule, leg, leg.remote_rtcp);
  leg_state.set_is_rtcp_detached(rtcp_holder != nullptr &&
                                 (holders.empty() || rtcp_holder != table.find_rule(holders[0])));
  ClaimModes modes;
  modes[index] = yields ? proto::CLAIM_MODE_YIELD : proto::CLAIM_MODE_IF_SILENT;
  if (claims.acquire_endpoints(call, rule, modes, command) || leg_state.is_detached()) return std::nullopt;
  state.put_rule(command, call);
  claim_endpoints(state, *rule);
  state.get_transaction().events.push_back(
      {{.type = Event::Type::call_reattached,
        .subject = std::string(rule->get_id()),
        .cause = fmt::format("leg {} receives RTP from its candidate {}", index, to_string(report.source)),
        .call_count = 1}});
  return std::nullopt;
}

void report_wrong_source(const dataplane::WrongSource& report, ReplicatedTable& state) {
  const rules::Rule* rule = find_reported_rule(state.get_table(), report.slot, report.ssrc);
  if (rule == nullptr) return;
  state.get_transaction().events.push_back(
      {{.type = Event::Type::call_wrong_source,
        .subject = std::string(rule->get_id()),
        .cause = fmt::format("leg {} receives RTP from {} instead of {}", rule->get_leg_index(report.slot),
                             to_string(report.source), to_string(rule->get_leg(report.slot).remote)),
        .call_count = 1}});
}

}  // namespace pomona::control
