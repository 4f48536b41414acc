# A recovery keeps waiting for an engine that has already restarted

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** seed 297 of the simulation's `chaotic_restart`.

**Symptom.** A call that the relay did not know got a refusal instead of "not found", until 420 ms after the missing engine's restart.

**Cause.** The engine died silently during the recovery, after it had reconnected, and restarted over 1 s later. The wait ends only once the old process
is no longer connected, and its link lasts for 1.5 s after its death.

**Not fixed**, and not attempted. Ending the wait when another process registers under that name would give up the calls of an engine that is only
paused beside its replacement, and the gain is at most 0.5 s of refusals.

**Test.** `KnownIssueRecoveryWaitsForAnEngineThatHasDiedDuringItAndRestarted`.
