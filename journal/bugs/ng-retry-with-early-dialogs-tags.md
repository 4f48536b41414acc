# A retried INVITE without SDP failed if the callee kept its tag

**Found by** an independent test of the example proxy.

**Symptom.** After early media and a 302, the offer in the next INVITE's 200 was refused, and the proxy ended the call.

**Cause.** The early dialog's [tombstone](ng-late-offer-revives-call.md) matched every offer with its tags.

**Fix.** An early dialog of a ringing call leaves two narrower tombstones: one for offers in responses with its INVITE's `via-branch`, and
one for offers in requests.

**Cost.** One more tombstone per early dialog of a failed INVITE.

**Test.** `LateMessage.RetryMayReuseTheTagsOfAnAnsweredEarlyDialog`.
