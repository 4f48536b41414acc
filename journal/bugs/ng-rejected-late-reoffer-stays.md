# A late re-offer that a PRACK has answered survives its rejection

**Found by** a review of the ng protocol's offer states. Fixed for a proxy that sends [the SIP keys](../sip-keys.md).

**Symptom.** A re-INVITE without SDP gets its offer in a reliable 183 and its answer in the PRACK, and is then rejected. The relay keeps the new endpoints,
although RFC 3261 returns both sides to the old ones. RFC 6141 tells the callee to accept such a re-INVITE instead, so few devices do this.

**Cause.** The previous legs are kept only for an answer with the flag `provisional`. An answer in a PRACK looks like one in an ACK, and the example reports no
failure of a re-INVITE without SDP.

**Rejected design.** Keeping the previous legs after every answer with another `via-branch` would let the `delete` for a CANCEL that has crossed the 2xx undo an accepted exchange.

**Test.** `SipKeys.RejectionUndoesALateOfferThatAPrackHasAnswered`.
