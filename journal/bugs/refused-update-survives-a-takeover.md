# A refused update stayed if a takeover had interrupted it

**Found by** an independent test of the clients.

**Symptom.** The repetition of a `PATCH` got `engine_refused` from the new active, but the change stayed and the call was silent. With 20 clients that kept sending
a missing prompt, each kill of the active left 6 to 16 such calls. After the fix, four kills left none.

**Cause.** Only the previous active had the description that the update had replaced.

**Fix.** A standby keeps what the log's last 1,024 updates have replaced. A repetition may be the duplicate of an acknowledged request, so the new active needs proof that no engine has
accepted the update. A move therefore states in the log whether the call was still pending on the engine that it leaves. Any other move, or a failure of that engine, ends the right to undo.

**Cost.** A standby copies the previous description at each update. `PutRule` and `SetPins` have one new field each, which older relays ignore.

**Open.** Without a repetition or a read nothing is undone. Neither is a setup, nor an update that [may have been acknowledged](repetition-undoes-acknowledged-update.md).
A relay that joins after the update cannot undo it, because a snapshot has only the table: a test that killed the active 200 ms after a standby's restart left 56 such calls in 21 kills.
Entries in the snapshot were not built. They would have to match the moment at which each rule is read, and a mistake there undoes an acknowledged update.
A leg that the update had detached from another call stays detached.

**Tests.** `RefusalAfterTakeoverTest` and `RepeatedUpdateTest`. `KnownIssueSetupIsNotUndone`, `KnownIssueUpdateOfARecordedCallIsNotUndone` and
`KnownIssueUpdateIsNotUndoneByARelayThatJoinedAfterIt` show what remains.

**Replaced** by [tentative changes](../tentative-changes.md), which record in the log what this fix inferred.
