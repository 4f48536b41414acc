# An answer is ignored if every ACK has the same branch

**Found by** an independent test of the example proxy. Fixed for a proxy that sends [the SIP keys](../sip-keys.md).

**Symptom.** The previous hop gives every ACK for a 2xx one `Via` branch, contrary to RFC 3261. The answer to a dialog's second late offer gets `ok` but is
not applied, so a call whose port has changed is silent.

**Cause.** A known `via-branch` marks a command as a copy of an earlier request. That keeps a delayed ACK from answering a later offer.

**Without the keys,** no fix was tried. A new SDP would identify some of these answers, but not one that returns to an earlier port.

**Test.** `SipKeys.AnswerInAnAckWithAConstantBranchTakesEffect`.
