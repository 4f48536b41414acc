// How the legs that an SDP describes compete with other calls for their endpoints.
#pragma once

#include "control/requests.hpp"
#include "ng/sip_event.hpp"

namespace pomona::ng {

// For a dialog whose exchange has just been completed.
inline constexpr control::EndpointClaims kNewClaims{control::EndpointClaim::if_changed_or_free,
                                                    control::EndpointClaim::if_changed_or_free};
// For a dialog that is connected with endpoints from earlier signaling.
inline constexpr control::EndpointClaims kAcceptedClaims{control::EndpointClaim::if_free,
                                                         control::EndpointClaim::if_free};
inline constexpr control::EndpointClaims kRestoredClaims{control::EndpointClaim::if_changed_and_free,
                                                         control::EndpointClaim::if_changed_and_free};
// Likewise, if its fork may have ended, and its endpoint may belong to another call's unconnected fork by now.
inline constexpr control::EndpointClaims kUnconfirmedClaims{control::EndpointClaim::after_first_packet,
                                                            control::EndpointClaim::after_first_packet};

// Returns the claims for the answer of `event`, before it is recorded in its dialog.
control::EndpointClaims select_answer_claims(const SipEvent& event, bool is_first_answer);

// Records in `party` whether its `media` has the address 0.0.0.0, and adjusts its `claim`.
void apply_zero_address(proto::Party& party, const proto::Media& media, control::EndpointClaim& claim);

}  // namespace pomona::ng
