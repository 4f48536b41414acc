# A group that was added to a busy pool took the reserve of the first

**Found by** an independent tester of the engines' shares.

**Symptom.** Three engines of capacity 300 had 550 calls of one group. A second group was added and admitted 233, and 183 of the 783 calls stayed silent after a crash.

**Cause.** A group whose share fell kept only its load on each engine. The engines gave the rest, which was its reserve, to the new group.

**Fix.** The offer says how much of its previous quota the group may retain. The relay lowers its quotas only as far as its reserve allows, and admits no ordinary call until they have reached the offers. A group that has a quota on one engine and waits for others does not count as a pool of one engine, which has no reserve. See [work-and-cost.md](../work-and-cost.md).

The first version left a case open: a group that took calls while only one engine listed it had no quota elsewhere after that engine's crash, although the survivors had room. So an engine ends the retention once another group has had more calls than quota for 300 ms. Those calls had no reserve, and resume after about half a second. `RetainedQuotaGoesToTheCallsOfAGroupThatHadOnlyTheFailedEngine`

**Cost.** The new group gets its share later: only when the first group's calls and reserve fit into theirs.

**Tests.** `ContendedPoolTest.RaisedWeightGetsOnlyWhatTheOtherGroupsCallsAndReserveLeave`, `ReserveHoldsWhileTheWeightsChangeOneEngineAtATime` and `GroupReleasesItsRetainedQuotaAsItsCallsEnd`. The first replaces a test that expected 780 calls in a pool that survives a crash with 600.
