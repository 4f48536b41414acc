#include "ng/leg_candidates.hpp"

#include "api/call_validation.hpp"
#include "common/endpoint_proto.hpp"

namespace pomona::ng {
namespace {

bool has_same_remote(const proto::Leg& first, const proto::Leg& second) {
  return to_endpoint(first.remote()) == to_endpoint(second.remote());
}

bool has_offered_endpoint(const proto::Call& call, int index) {
  return index < call.candidate_legs_size() && rules::is_offered_endpoint(call.candidate_legs(index));
}

void replace_candidate(proto::Call& call, int index, proto::Leg candidate) {
  if (!candidate.has_remote() && call.candidate_legs().empty()) return;
  while (call.candidate_legs_size() < call.legs_size()) call.add_candidate_legs();
  *call.mutable_candidate_legs(index) = std::move(candidate);
  if (std::ranges::none_of(call.candidate_legs(), &proto::Leg::has_remote)) call.clear_candidate_legs();
}

}  // namespace

std::optional<control::EndpointClaim> assign_leg(proto::Call& call, int index, proto::Leg leg, LegOrigin origin) {
  const bool is_moved = !has_same_remote(leg, call.legs(index));
  *call.mutable_legs(index) = std::move(leg);
  if (origin == LegOrigin::unchanged && !is_moved) return std::nullopt;
  replace_candidate(call, index, {});
  const bool is_new = origin == LegOrigin::new_endpoint || (origin == LegOrigin::new_sdp && is_moved);
  return is_new ? control::EndpointClaim::take : control::EndpointClaim::wait;
}

void set_candidate_legs(proto::Call& call, const google::protobuf::RepeatedPtrField<proto::Leg>& legs) {
  // A copy of the current SDP must not replace the description that the leg has lost.
  if (std::ranges::equal(legs, call.legs(), has_same_remote)) return;
  proto::Call swapped = call;
  *swapped.mutable_legs() = legs;
  if (!api::validate_call(swapped)) return;
  for (int index = 0; index < legs.size(); ++index) {
    if (!has_offered_endpoint(call, index)) replace_candidate(call, index, legs[index]);
  }
}

void set_offered_endpoint(proto::Call& call, int index, const proto::Media* offer) {
  const Endpoint endpoint = offer != nullptr ? to_endpoint(offer->endpoint()) : Endpoint{};
  if (endpoint.is_specified() && endpoint != to_endpoint(call.legs(index).remote())) {
    proto::Leg candidate;
    set_endpoint(*candidate.mutable_remote(), endpoint);
    replace_candidate(call, index, std::move(candidate));
  } else if (has_offered_endpoint(call, index)) {
    replace_candidate(call, index, {});
  }
}

void adopt_swapped_legs(const proto::Call& call, proto::SignalingState& state) {
  if (call.candidate_legs().empty()) return;
  const auto has_call_endpoints = [&](const proto::Dialog& dialog) {
    return dialog.role() == proto::Dialog::CURRENT && std::ranges::equal(dialog.legs(), call.legs(), has_same_remote);
  };
  auto& dialogs = *state.mutable_dialogs();
  const auto connected = std::ranges::find_if(dialogs, &proto::Dialog::is_connected);
  if (connected != dialogs.end() && has_call_endpoints(*connected)) return;
  if (const auto selected = std::ranges::find_if(dialogs, has_call_endpoints); selected != dialogs.end()) {
    for (proto::Dialog& dialog : dialogs) dialog.set_is_connected(&dialog == &*selected);
  } else if (connected != dialogs.end()) {
    *connected->mutable_legs() = call.legs();
  }
}

}  // namespace pomona::ng
