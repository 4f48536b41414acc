# A recovery removed dead engines from the status

**Found by** an independent test of the operator's tools.

**Symptom.** After all relays had restarted, an engine that was dead vanished from the status and the metrics, which ended `PomonaEngineDown`.

**Cause.** A merge gives a silent engine a quota equal to its load. A quota of 0 also means that the engine has left the group, so its record was erased. The same happened
at the end of the wait for an engine that had died during the outage.

**Rejected.** Keeping every down engine with a quota of 0 would keep one that has restarted and now serves other groups.

**Fix.** In both cases the engine gets a quota of 1. It is down, so no call can use that.

**Cost.** The dead engine counts as silent in later merges too, as it did in the first.

**Tests.** `EngineStatusTest.DeadEngineIsReportedAfterMergesUntilItRestarts` and `EngineThatAMergeLacksGetsNoCallAndIsReportedAfterTheWait`.
