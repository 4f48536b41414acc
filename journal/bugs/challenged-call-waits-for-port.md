# After a 407, a call left its reused port to a stale call

**Found by** an independent tester of the clients.

**Symptom.** An INVITE without SDP got a 407, and was sent again with the next CSeq. If a call whose BYE was lost still had the callee's port, the new call was refused, stayed silent, or lost its first packets, and the port got the stale call's media.

**Cause.** Any `delete` marked its Call-ID, and an offer that then created the call was taken for a possible copy, which takes no endpoint.

**Fix.** With the SIP keys, a first INVITE or its response may be a copy only if that very INVITE has ended. Other offers still go by the Call-ID. There is no cost.

**Tests.** `SipKeys.InviteAfterAChallengeTakesItsEndpoint`, and `SipKeys.CopyOfAFailedInviteTakesNoEndpoint` for the opposite case.
