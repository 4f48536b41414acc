# A refused change is acknowledged, or leaves traces

**Found by.** An independent test of the clients.

**Symptom.** A copy of a refused `PATCH` got 200. An overlapping `PATCH` made the refused one succeed. A refusal changed
the `ETag`, restarted the prompt, and left another call detached. Across a switchover, a refused answer got `ok`.

**Cause.** Other requests could read and build on a version on which the engines had not decided. The rollback was an
ordinary update, and was skipped after a later change or a takeover.

**Fix.** Responses about a call wait for its undecided changes, and a rollback also undoes the later ones. It restores
the service's start time and the detached legs. The high bits of a version count rollbacks, so engines see a new version
and clients the old one. A repetition at a new active gets the refusal. [A later fix](refused-update-survives-a-takeover.md)
also undoes it there.

**Cost.** A read of a call waits while the engines decide on a change of it: some milliseconds, and at most 5 s.

**Tests.** `tests/control/refusal_test.cpp`.

**Replaced** by [tentative changes](../tentative-changes.md), which record in the log what this fix inferred.
