// How recent the endpoints of the legs that an SDP describes are, which decides how they compete with other calls.
#pragma once

#include "ng/leg_candidates.hpp"
#include "ng/sip_event.hpp"

namespace pomona::ng {

// For a dialog whose exchange has just been completed.
inline constexpr LegOrigins kNewLegs = make_leg_origins(LegOrigin::new_sdp);
// For a dialog that is connected with endpoints from earlier signaling.
inline constexpr LegOrigins kAcceptedLegs = make_leg_origins(LegOrigin::earlier_sdp);
inline constexpr LegOrigins kRestoredLegs = make_leg_origins(LegOrigin::unchanged);

// Returns the origins for the answer of `event`, before it is recorded in its dialog.
LegOrigins select_answer_origins(const SipEvent& event, bool is_first_answer);

// Records which streams of the from-party of `sender` have the address 0.0.0.0, and adjusts the origins of their legs.
void apply_zero_addresses(DialogMatch sender, const proto::Media& audio, const sdp::Streams& opaque_streams,
                          LegOrigins& origins);

// Returns the unanswered re-offer of party `index` of `dialog`, or nullptr.
const proto::Media* find_pending_offer(const proto::Dialog& dialog, int index);

}  // namespace pomona::ng
