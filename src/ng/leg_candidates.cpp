#include "ng/leg_candidates.hpp"

#include "api/call_validation.hpp"
#include "common/call_legs.hpp"
#include "common/endpoint_proto.hpp"

namespace pomona::ng {
namespace {

bool has_same_remote(const proto::Leg& first, const proto::Leg& second) {
  return to_endpoint(first.remote()) == to_endpoint(second.remote());
}

// Returns whether both are plain audio, or opaque with the same media type.
bool has_same_kind(const proto::Leg& first, const proto::Leg& second) {
  return first.opaque().media_type() == second.opaque().media_type();
}

// Only the first pair has candidates.
bool has_same_remotes(const google::protobuf::RepeatedPtrField<proto::Leg>& legs, const proto::Call& call) {
  return legs.size() >= call.legs_size() &&
         std::equal(call.legs().begin(), call.legs().end(), legs.begin(), has_same_remote);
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
  const bool is_moved = !has_same_remote(leg, get_leg(call, index));
  // A swap must neither give the pair legs of two kinds, nor give it the endpoint of an extra leg.
  const auto has_remote_of_leg = [&](const proto::Leg& other) {
    return other.has_remote() && has_same_remote(other, leg);
  };
  if (index < call.legs_size() ? !has_same_kind(leg, call.legs(index))
                               : std::ranges::any_of(call.candidate_legs(), has_remote_of_leg)) {
    call.clear_candidate_legs();
  }
  get_mutable_leg(call, index) = std::move(leg);
  if (origin == LegOrigin::unchanged && !is_moved) return std::nullopt;
  if (index < call.legs_size()) replace_candidate(call, index, {});
  const bool is_new = origin == LegOrigin::new_endpoint || (origin == LegOrigin::new_sdp && is_moved);
  return is_new ? control::EndpointClaim::take : control::EndpointClaim::wait;
}

void set_candidate_legs(proto::Call& call, const google::protobuf::RepeatedPtrField<proto::Leg>& legs) {
  // A copy of the current SDP must not replace the description that the leg has lost.
  if (legs.empty() || has_same_remotes(legs, call) || !has_same_kind(legs[0], call.legs(0))) return;
  proto::Call swapped = call;
  std::copy_n(legs.begin(), call.legs_size(), swapped.mutable_legs()->begin());
  if (!api::validate_call(swapped)) return;
  for (int index = 0; index < call.legs_size(); ++index) {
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
    return dialog.role() == proto::Dialog::CURRENT && has_same_remotes(dialog.legs(), call);
  };
  auto& dialogs = *state.mutable_dialogs();
  const auto connected = std::ranges::find_if(dialogs, &proto::Dialog::is_connected);
  if (connected != dialogs.end() && has_call_endpoints(*connected)) return;
  if (const auto selected = std::ranges::find_if(dialogs, has_call_endpoints); selected != dialogs.end()) {
    for (proto::Dialog& dialog : dialogs) dialog.set_is_connected(&dialog == &*selected);
  } else if (connected != dialogs.end()) {
    while (connected->legs_size() < call.legs_size()) connected->add_legs();
    std::ranges::copy(call.legs(), connected->mutable_legs()->begin());
  }
}

}  // namespace pomona::ng
