// Tells the control plane how sure signaling is of a call's endpoints. Media decides what signaling leaves open.
#pragma once

#include "control/requests.hpp"
#include "proto/signaling.pb.h"

namespace pomona::ng {

enum class LegOrigin : std::uint8_t {
  // A new SDP names the endpoint anew, even if the leg has it already.
  new_endpoint,
  // The exchange has a new SDP of the leg's party.
  new_sdp,
  // A leg that was stored earlier becomes current. Another call may have named its endpoint since.
  earlier_sdp,
  // The same exchange again, or one that is restored.
  unchanged,
};

// By the index of the leg.
using LegOrigins = std::array<LegOrigin, kMaxTotalLegCount>;

constexpr LegOrigins make_leg_origins(LegOrigin origin) {
  LegOrigins origins{};
  origins.fill(origin);
  return origins;
}

// Replaces leg `index` of `call`, and returns its claim. It loses its candidate, unless it has no claim.
std::optional<control::EndpointClaim> assign_leg(proto::Call& call, int index, proto::Leg leg, LegOrigin origin);

// `legs` would result from an SDP that may be either new or a copy. Each replaces its leg if only its endpoint sends.
void set_candidate_legs(proto::Call& call, const google::protobuf::RepeatedPtrField<proto::Leg>& legs);

// Accepts RTP from the endpoint of `offer` on leg `index`. `offer` is the party's pending re-offer, or null.
void set_offered_endpoint(proto::Call& call, int index, const proto::Media* offer);

// Connects the dialog whose endpoints media has selected. If none has them, the connected one gets the call's legs.
void adopt_swapped_legs(const proto::Call& call, proto::SignalingState& state);

}  // namespace pomona::ng
