# A rejected re-INVITE took effect

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** After a 488, the call's audio went to the rejected port: at once if a 183 had preceded it, or when a later ACK or session
refresh carried SDP.

**Cause.** The example reported no rejection, any answer matched the offer that stayed pending, and a 183 could not be undone.

**Fix.** The example sends a `delete` with the request's via-branch, and flags the 183 `provisional`; the relay keeps the previous legs until
the 2xx. An offer whose rejection is not reported accepts only its own via-branch after 32 s, or once the other side has completed an exchange.

**Cost.** One ng command per rejected re-offer.

**Tests.** `Reoffer.RejectionUndoesItsProvisionalAnswers`, `LateMessage.OfferWhoseRejectionWasNotReportedIsNotAnsweredLater`,
`test_rejected_reinvite_never_takes_effect`.
