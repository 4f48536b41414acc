# A host that had been cut off undid acknowledged changes

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent check of clients' records under faults.

**Symptom.** One host was cut off for 0.5 s, and then the other two instead. It served a deleted call and an old version. After the heal, an
acknowledged `PATCH` was gone for good.

**Cause.** A record counted as current if the newest roster had its engine up. That roster was the stale engine's own.

**Fix.** If most engines are missing, every call counts as stale. It gets no reads or updates, and a late copy replaces it.

**Failed attempt.** Marking only the calls that the merge restores left those that the stale relay had kept in its own table.

**Cost.** Those requests are refused until the engines report or restart, for at most 5 minutes.

**Second fix.** The same happened if the stale engines were at least half of the pool. Their records show for how long no active has kept them current. From 2 s on, an incomplete
merge now takes every call for stale, also if only the previous active's host is silent. The cost is that an outage of 2 s, together with a dead engine, causes [the same refusals](outage-and-dead-engine-refuse-updates.md).

**Open.** A cut that has lasted less than 2 s at the merge. The engines then have the same state as after a restart of all relays with one dead engine, where
distrust would block all updates for 5 minutes. Only the voters could tell the two apart, if they kept the time of the last lease; that fails when they reboot.

**Tests.** `MergeTest.MinorityOfTheEnginesMayHaveMissedItsOwnFailure`, `RelayAndEngineThatWereCutOffTogetherDoNotConfirmEachOther`, `MajorityOfTheEnginesWithOutdatedRecordsMayHaveMissedItsFailure`,
`KnownIssueMajorityOfTheEnginesThatMissedItsFailureIsTakenForCurrent`, and `SharedHostMergeTest.HostsWithOutdatedRecordsMayLackChangesOfTheActivesHost`.
