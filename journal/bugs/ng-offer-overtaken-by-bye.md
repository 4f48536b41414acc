# An offer that its BYE had overtaken detached a newer call

**Found by** an independent test of [the fix for retried INVITEs](ng-retried-invite-refused.md).

**Symptom.** A BYE's `delete` with a via-branch found no call. The delayed first offer then took its port from a newer call.

**Cause.** The tombstone applied only to offers with the same via-branch, and a BYE has its own.

**Fix.** With the flag `final`, the tombstone applies to every via-branch.

**Replaced.** Without that flag, the commands equal those of a failed INVITE and its retry, which must succeed. [Media now decides](../endpoint-candidates.md), and these tombstones are gone.

**Test.** `Candidate.OfferThatAByeHasOvertakenTakesNoEndpointWithoutFlags`.
