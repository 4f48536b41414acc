# An orderly shutdown lost the records of acknowledged teardowns

**Found by** an independent tester of the operator's tools.

**Symptom.** All voters got SIGTERM while calls ended. After the restart, the repeated `delete` got `ok`, and no relay had a record of 13 calls in 5 shutdowns.

**Cause.** Those teardowns were in the journal, and committed only after the restart. The new process skipped every call that had ended before its start, as one that its predecessor had reported.
A search for the same mistake found that a deposed active also forgot its uncommitted teardowns. Without a standby, they had no record if it was elected again.

**Fix.** A teardown waits for its entry's commit across changes of role, until a snapshot replaces the table. One that precedes the process is reported too, and the store decides whether it is new:
by the revision of its last record, which it keeps in `.revision`, and then by the key in its newest two segments.

| Option | Verdict |
|---|---|
| Report all that is above the journal's commit index | The last entry is always above it, so most restarts would repeat a line, without its statistics |
| Only search for the key | Repeats a line whose file has been archived |
| Only the revision | Repeats a line after a power loss, and after release 0.3.0 |

**Cost.** One more small write per 100 ms. Such a record has no statistics and no event.

**Tests.** `EndedCallTest.ErasureThatCommitsOnlyAfterARestartIsReported`, `EndedCallTest.ErasureThatCommitsOnlyInTheActivesNextEpochIsReported`, `RecordService.CallFromTheJournalGetsALineOnlyIfItHasNone`.
The last one takes over the check against repeated lines from the controller's test.
