#include "control/endpoints/claim_service.hpp"

#include <algorithm>

#include "control/endpoints/endpoint_claims.hpp"

namespace pomona::control {
namespace {

fleet::Demand make_demand(const rules::ClaimTable& claims, const rules::CallDescription& call, const rules::Rule* rule,
                          const ClaimModes& modes, const proto::PutRule& state) {
  fleet::Demand demand{.kind = rule == nullptr ? fleet::Demand::Kind::setup : fleet::Demand::Kind::update,
                       .request_order = find_new_request_order(call, rule)};
  for (int index = 0; index < state.legs_size(); ++index) {
    // A pending leg goes on with its own claim, unless the SBC has named the endpoint anew.
    const rules::Leg* leg = rule != nullptr ? &rule->get_leg_or_unused(index) : nullptr;
    const bool keeps_claims = leg != nullptr && !(leg->is_claim_pending && modes[index] == proto::CLAIM_MODE_TAKE);
    const rules::Leg next = fleet::make_leg(call.get_leg_or_unused(index), state.legs(index));
    const rules::LegEndpoints kept = keeps_claims ? fleet::list_kept_claims(claims, *leg, next) : rules::LegEndpoints{};
    demand.add_leg(claims, next, index, modes[index].value_or(proto::CLAIM_MODE_TAKE),
                   [&](Endpoint endpoint, GroupId) { return std::ranges::count(kept, endpoint) == 0; });
    for (fleet::Target& target : demand.targets) {
      target.is_optional |= leg != nullptr && leg->is_rtcp_detached && target.leg_index == index &&
                            target.use != fleet::EndpointUse::rtp && target.endpoint == leg->remote_rtcp;
    }
  }
  return demand;
}

bool is_own_address(const Config& config, Ipv4Address address) {
  return find_owner_group(config.group_prefixes, address) == config.replication.group;
}

}  // namespace

// A claim may wait for a takeover, for the drain of the leg that it revokes, and for that of the new active.
GroupTime get_claim_timeout(const Config& config) {
  constexpr Duration kMinTakeoverTime = 200ms;
  return std::chrono::ceil<GroupTime>(std::max(config.admission_timeout, kMinTakeoverTime) + 2 * config.drain_interval);
}

ClaimModes to_claim_modes(const EndpointClaims& claims) {
  ClaimModes modes;
  for (std::size_t index = 0; index < claims.size(); ++index) {
    if (!claims[index]) continue;
    modes[index] = claims[index] == EndpointClaim::take ? proto::CLAIM_MODE_TAKE : proto::CLAIM_MODE_CHALLENGE;
  }
  return modes;
}

bool may_serve_address(const Config& config, const rules::RuleTable& table, Ipv4Address address) {
  return table.get_claims().find_home(address) || is_own_address(config, address);
}

ClaimService::ClaimService(const Config& config, ReplicatedTable& state, ResponseQueue& responses, Effects& effects,
                           Epoch epoch)
    : config_(config),
      state_(state),
      responses_(responses),
      effects_(effects),
      node_(*this, {config.replication.group, config.secret, get_claim_timeout(config)}, epoch) {}

void ClaimService::apply_config(FeatureLevel feature_level) {
  feature_level_ = feature_level;
  // The level never falls, but an assignment may state it later than the table does.
  is_enabled_ = feature_level >= FeatureLevel::release_0_3 || !get_table().get_claims().get_fleet().members().empty();
  if (!is_enabled_) return;
  const bool has_shared_claims =
      feature_level >= FeatureLevel::release_0_3_1 || get_table().get_claims().get_fleet().has_shared_claims();
  node_.get_membership().apply_configuration({config_.group_prefixes, config_.group_addresses, has_shared_claims});
}

void ClaimService::void_claims() {
  if (is_enabled_) node_.get_membership().void_claims();
}

Response ClaimService::declare_group_gone(GroupId group) {
  if (group == config_.replication.group || get_table().get_claims().find_member(group) == nullptr) {
    return {.outcome = Outcome::not_found,
            .message = fmt::format("group {} is not one of the other groups with an address", to_underlying(group))};
  }
  const Result<> result = node_.get_membership().declare_gone(group);
  return result ? Response{} : Response{.outcome = Outcome::conflict, .message = result.error()};
}

std::optional<Response> ClaimService::acquire_endpoints(const rules::CallDescription& call, const rules::Rule* rule,
                                                        const ClaimModes& modes, proto::PutRule& state) {
  const rules::ClaimTable& claims = get_table().get_claims();
  if (!claims.has_other_groups()) return std::nullopt;
  const fleet::Demand demand = make_demand(claims, call, rule, modes, state);
  fleet::Verdict verdict = node_.get_claimant().acquire_endpoints(demand);
  if (verdict.is_waiting) return Response{.outcome = Outcome::claim_unavailable};
  if (verdict.failure) {
    return Response{.outcome = verdict.failure->is_conflict ? Outcome::conflict : Outcome::claim_unavailable,
                    .message = std::move(verdict.failure->message)};
  }
  for (std::size_t index = 0; const fleet::Target& target : demand.targets) {
    if (!verdict.lost_targets[index++]) continue;
    proto::LegState& leg = *state.mutable_legs(target.leg_index);
    target.use == fleet::EndpointUse::rtp ? leg.set_is_detached(true) : leg.set_is_rtcp_detached(true);
  }
  return std::nullopt;
}

void ClaimService::suspend_caller(std::function<void()> continuation, std::optional<RequestId> request) {
  if (request) waiting_requests_.insert(*request);
  node_.get_claimant().suspend_caller([this, request, continuation = std::move(continuation)] {
    if (request) waiting_requests_.erase(*request);
    continuation();
  });
}

// Within a group, the holder is never the leg that has heard the candidate.
bool ClaimService::handle_silent_leg(const dataplane::CandidateHeard& report) {
  if (report.silent_holder != report.slot) return false;
  node_.detach_silent_leg(report.slot, report.ssrc, report.source);
  return true;
}

std::vector<GroupStatus> ClaimService::list_group_states() const {
  const fleet::Membership& membership = node_.get_membership();
  std::vector<GroupStatus> states;
  for (const proto::FleetState::Member& member : get_table().get_claims().get_fleet().members()) {
    const auto group = static_cast<GroupId>(member.group());
    if (group == config_.replication.group) continue;
    const GroupStatus::State state =
        membership.is_unreachable(group) ? GroupStatus::State::silent : GroupStatus::State::up;
    states.push_back({.id = group,
                      .state = rules::is_gone(member) ? GroupStatus::State::gone : state,
                      .has_same_configuration = membership.has_same_configuration(group)});
  }
  return states;
}

void ClaimService::execute_command(absl::FunctionRef<void(proto::Command&)> fill_command) {
  state_.execute_command(fill_command);
}

void ClaimService::challenge_leg(const rules::Leg& leg) { control::challenge_leg(state_, leg.slot, feature_level_); }

void ClaimService::check_silence(const rules::Leg& leg, Endpoint endpoint) {
  effects_.send_to_dataplane(dataplane::CheckHolder{leg.slot, {leg.slot, leg.ssrc, endpoint}});
}

void ClaimService::report_detached_call(const rules::Rule& rule) { control::report_detached_call(state_, rule); }

void ClaimService::send_datagram(Ipv4Address destination, std::string payload) {
  // No request goes with it, so a relay that hands over has nothing to forward to its successor.
  effects_.send_to_dataplane(dataplane::ControlDatagram{.local = {config_.virtual_endpoints.first_address, kClaimPort},
                                                        .remote = {destination, kClaimPort},
                                                        .payload = std::move(payload),
                                                        .request_deadline = TimePoint::min()});
}

}  // namespace pomona::control
