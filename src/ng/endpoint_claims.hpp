// How recent the endpoints of the legs that an SDP describes are, which decides how they compete with other calls.
#pragma once

#include "ng/leg_candidates.hpp"
#include "ng/sip_event.hpp"

namespace pomona::ng {

// For a dialog whose exchange has just been completed.
inline constexpr LegOrigins kNewLegs{LegOrigin::new_sdp, LegOrigin::new_sdp};
// For a dialog that is connected with endpoints from earlier signaling.
inline constexpr LegOrigins kAcceptedLegs{LegOrigin::earlier_sdp, LegOrigin::earlier_sdp};
inline constexpr LegOrigins kRestoredLegs{LegOrigin::unchanged, LegOrigin::unchanged};

// Returns the origins for the answer of `event`, before it is recorded in its dialog.
LegOrigins select_answer_origins(const SipEvent& event, bool is_first_answer);

// Records in `party` whether its `media` has the address 0.0.0.0, and adjusts the `origin` of its leg.
void apply_zero_address(proto::Party& party, const proto::Media& media, LegOrigin& origin);

// Returns the unanswered re-offer of party `index` of `dialog`, or nullptr.
const proto::Media* find_pending_offer(const proto::Dialog& dialog, int index);

}  // namespace pomona::ng
