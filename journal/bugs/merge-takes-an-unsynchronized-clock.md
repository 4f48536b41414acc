# A merge took the clock of a relay that had never heard the active

**Found by** the simulation, in seed 973 of `chaotic_restart`.

**Symptom.** After a complete merge, a stream's timestamp went from 1,717 to 3,872,071,701.

**Cause.** A restarted relay got its snapshot while the active's heartbeat thread was stalled. Only heartbeats carry the group's clock, so the relay stored its own
wall clock as that of its copy. It then took over, and the merge continued the most advanced clock. Group time jumped by the difference between the wall clocks.

**Fix.** A copy has a clock only once a heartbeat of the active has set it. Until then, a merge uses the other copies' clocks.

**Cost.** None.

**Test.** `MergeTest.RelayWithASnapshotButNoHeartbeatDoesNotSetTheGroupClock`.
