# A recovery removed dead engines from the status

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent test of the operator's tools.

**Symptom.** After all relays had restarted, an engine that was dead vanished from the status and the metrics, which ended `PomonaEngineDown`.

**Cause.** A merge gives a silent engine a quota equal to its load. A quota of 0 also means that the engine has left the group, so its record was erased. The same happened
at the end of the wait for an engine that had died during the outage.

**Rejected.** Keeping every down engine with a quota of 0 would keep one that has restarted and now serves other groups.

**Failed attempt.** In both cases the engine got a quota of 1. Dead engines then accumulated, and each counted as silent in later merges. Once they were
the majority, every recovery muted the legs that only listen: 9 of 9 in an independent test. That is worse than a lost alert, so the change was undone.

**Test.** `KnownIssueDeadEngineIsNotReportedAfterAMerge`.
