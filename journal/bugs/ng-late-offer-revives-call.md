# A late offer revived a deleted call

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** A re-INVITE that crossed the BYE created the call again, which held capacity for an hour and detached the newer call on its
port. So did a first offer that its own `delete` had overtaken.

**Cause.** An ng `delete` left a tombstone only for its datagram, because a Call-ID is used again after a 407.

**Fix.** It also leaves one for each dialog, and one for the Call-ID. The first refuses an offer with those tags. The second refuses only an
offer that would take another call's endpoint: an overtaken offer and a retry after a 407 look alike, and the retry must succeed.

**Cost.** Two more tombstones per ng call for 32 s. An overtaken offer whose port is free holds capacity until it is reaped.
[ng-retried-invite-refused.md](ng-retried-invite-refused.md) narrows both tombstones.

**Tests.** `LateMessage.ReinviteThatCrossesTheByeCreatesNoCall`, `Candidate.OfferWaitsAfterAnyDeleteOfItsCallId`, `RandomFlows`.

**Replaced.** The second tombstone no longer refuses the offer. [Media now decides](../endpoint-candidates.md) who gets the endpoint.

**Limit.** A copy of an offer that arrives after the tombstones have expired creates its call again
(`Candidate.OfferThatIsRepeatedAfterTheTombstoneLifetimeLosesItsPortAndIsReaped`). An ng command has no timestamp, and its cookie has no
defined order, so only a tombstone distinguishes the copy from a new call. A longer lifetime would cost memory and only move the limit.
