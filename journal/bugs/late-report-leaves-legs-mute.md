# Legs stayed mute after the missing engine had reported

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent test of pauses. Release 0.1.0 did not have the fault.

**Symptom.** The standbys paused for 100 ms, and then the active's host for 400 ms. All 12 receive-only prompt calls stayed silent, although every node had resumed.

**Cause.** After a merge that lacks an engine, each leg waits for a packet from its SBC. Nothing else ended that wait, not even that engine's report.

**Fix.** The table's `PendingConfirmation` lists the silent engines, each with the revision and a digest of the roster that the merge had. A leg from a current
record gets its token. Both are replicated and stored on the engines. Once the engines have reported, the active confirms the legs that have the token; after 2 s only those whose SBC
is not expected to send. A late engine with a later, different roster shows that the other records may be obsolete, so it replaces the token, and only its own legs get the new one.

**Faults in earlier versions.** The simulation showed a call whose teardown was lost. Another call took its endpoint and ended while the engine was missing, and the
first then resumed there. Each endpoint that a request takes during the wait now leaves a marker. The first version also kept its list only in the active's memory, by call version,
and gave up if most engines were missing, the rosters differed in any way, or the group had had no active for 2 s.

**Cost.** Four bytes per leg, one more log command, and during the wait one 8-byte marker per endpoint that is taken.

**Open, and not fixable.** If the missing engine restarts, the legs keep waiting. Take two histories. In one, all relays and engine 0 crash. In the other, engines 1 and 2 are cut off, their calls move to engine 0,
one is deleted, a new call gets its endpoint, and then all relays and engine 0 crash. The surviving nodes have the same state in both, and in the second the leg would send to the new call.

**Tests.** `MergeTest.LegsResume*`, `ReceiveOnlyLegResumes*`, `OnlyTheLateEnginesLegsResumeIfItHasALaterRoster`, `ClaimOfAnEndpointOutlastsATakeoverAndASecondMerge`,
and `KnownIssueLegsStillWaitIfTheMissingEngineHasRestarted`.
