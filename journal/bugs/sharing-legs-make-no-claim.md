# A leg with `shares_endpoint` kept sending to another group's call

**Found by** a review of the exceptions in the guarantees.

**Symptom.** After a lost teardown, another group's call on that port got the audio of the sharing leg. Conversely, a new sharing leg detached no stale leg of another group.

**Cause.** A register had one holder, so legs that may share an endpoint made no claim.

**Fix.** A register has one shared claim per group beside the exclusive one. The claimant's loop already revoked holders one after the other, so only the test for a conflict is new.
`FleetState.has_shared_claims` turns this on at feature level 2. A claimant takes `HELD` from a home without it for a grant, which is the behavior of release 0.3.0.

**Options.**

| Option | Why not |
|---|---|
| Accept sharing legs only at the endpoint's home | The proxy hashes calls over all groups, so most would be refused |
| An ordinary claim, which its holder converts to a shared one when asked | On a busy port, the holder's claim number advances before each conversion arrives, so the second group never gets its grant |
| A shared claim replaces its group's exclusive one | The setup may still fail, and leave an exclusive leg under a shared claim |

**Cost.** A sharing leg needs its home group like any other. An exclusive leg waits for one drain per group that shares its port. The Spin model has no shared claims.

**Tests.** `SharedEndpointTest`, `RandomOrderTest` with sharing legs, `NodeTest.SharingLegsIgnoreAHomeWithoutSharedClaims` and `SnapshotHasSharedClaims`.
