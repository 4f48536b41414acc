# An orderly restart of an agent lost its tombstones

**Found by** an independent check of clients' records under faults. After the agents had been restarted with SIGTERM, and a merge had
followed, repeated requests revived 18 of 18 deleted calls and ended 18 of 18 live ones. With SIGKILL they did neither.

**Cause.** Tombstones were repeated to another engine only for an engine that was down. One that withdraws its quota is erased while it is up.

**Fix.** The tombstones are repeated in that case too.

**Cost.** 8 bytes per tombstone on one engine for up to 32 s, each time an engine leaves a group.

**Test.** `MergeTest.TombstonesOfAnEngineThatLeavesMoveToAnother`.
