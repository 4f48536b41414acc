# A drained engine that no standby reached blocked handovers

**Found by** an independent test of the fix for [successors that reach fewer engines](successor-reaches-fewer-engines.md), which caused it.

**Symptom.** The standby had no path to an engine that was drained and empty. An active with a lossy link kept its role, and a switchover failed with 503.

**Cause.** `reachable_engine_count` included engines that no call could use.

**Fix.** Each relay's controller tells its data plane which engines are draining or leaving and have no calls, and the count omits them.
The 503 refers to the log event that names the cause.

**Tests.** `LossyLinkTest`: `LossyActiveHandsOverToAStandbyThatCannotReachADrainedEngine`, `UnreachableEngineBlocksASwitchoverOnlyUntilItIsDrained`,
`UnreachableEngineBlocksASwitchoverWhileItsDrainIsIncomplete`.
