# A host that had been cut off undid acknowledged changes

**Found by** an independent check of clients' records under faults.

**Symptom.** One host was cut off for 0.5 s, and then the other two instead. It served a deleted call and an old version. After the heal, an
acknowledged `PATCH` was gone for good.

**Cause.** A record counted as current if the newest roster had its engine up. That roster was the stale engine's own.

**Fix.** If most engines are missing, every call counts as stale. It gets no reads or updates, and a late copy replaces it.

**Failed attempt.** Marking only the calls that the merge restores left those that the stale relay had kept in its own table.

**Cost.** Those requests are refused until the engines report or restart, for at most 5 minutes.

**Open.** The same happens if the stale engines are at least half of the pool. Distrusting every incomplete merge would close that, but one dead
engine would then block all updates of a restarted group for 5 minutes.

**Tests.** `MergeTest.MinorityOfTheEnginesMayHaveMissedItsOwnFailure`, `RelayAndEngineThatWereCutOffTogetherDoNotConfirmEachOther`, and `KnownIssueMajorityOfTheEnginesThatMissedItsFailureIsTakenForCurrent`.
