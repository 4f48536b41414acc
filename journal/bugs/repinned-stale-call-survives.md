# A deleted call from a stale table survived its engine's report

**Found by** an independent check of clients' records under faults.

**Symptom.** A relay that had been stale for over 32 s merged while an engine was silent. A deleted call of that engine stayed listed, mute, until its timeout.

**Cause.** A report refutes a call that it lacks if the call is pinned to that engine, with a revision that the engine has reached. A re-pin replaces both.

**Rejected.** Erasing every stale call that the report lacks would also erase one that never reached that engine.

**Fix.** The merge leaves a marker with the call's original engine, and that engine's record keeps the highest revision of such calls. If its report has reached
that revision, the marked calls that no engine has reported and no SBC has confirmed are erased.

**Cost.** Up to two 8-byte markers per stale call, and one pass over the table at the last late report.

**Tests.** `MergeTest.LateReportErasesADeletedStaleCallThatWasRepinned` and `LateReportKeepsAStaleCall*`.
