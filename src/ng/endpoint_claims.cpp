#include "ng/endpoint_claims.hpp"

namespace pomona::ng {

using control::EndpointClaim;

control::EndpointClaims select_answer_claims(const SipEvent& event, bool is_first_answer) {
  // An acceptance or a completed re-offer shows that the dialog is alive, but not that its endpoints are the newest.
  const bool completes_reoffer = is_first_answer && event.is_in_dialog;
  control::EndpointClaims claims = event.accepts_dialog || completes_reoffer ? kAcceptedClaims : kRestoredClaims;
  const int answerer_index = event.sender.from_index;
  if (is_first_answer && event.request.offer().is_new()) claims[1 - answerer_index] = EndpointClaim::if_changed_or_free;
  if (event.is_new || (completes_reoffer && event.is_identified)) {
    claims[answerer_index] =
        is_answered(*event.sender.dialog) ? EndpointClaim::if_changed_or_free : EndpointClaim::always;
  }
  return claims;
}

// A side that holds with address 0.0.0.0 may use its port for another call, so its resume signals the port anew.
void apply_zero_address(proto::Party& party, const proto::Media& media, EndpointClaim& claim) {
  const bool has_zero_address = media.endpoint().address() == 0;
  if (has_zero_address) {
    claim = EndpointClaim::if_changed_and_free;
  } else if (party.has_zero_address() && claim == EndpointClaim::if_changed_or_free) {
    claim = EndpointClaim::always;
  }
  party.set_has_zero_address(has_zero_address);
}

}  // namespace pomona::ng
