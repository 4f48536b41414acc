# An incomplete merge wrote tombstones for live calls

**Found by** an independent check of clients' records under faults.

**Symptom.** After a merge with a late engine, all 30 calls answered. A second merge within 32 s, with every node healthy, lost six.

**Cause.** A vacated engine still listed calls that had moved to the late one. The table lacked them, so the reconciliation stored their tombstones
on the vacated engine. The next merge let those override the running records.

**Fix.** While the table may lack calls, the reconciliation ends such a session without a tombstone.

**Cost.** None measured. An acknowledged teardown stores its own tombstone.

**Test.** `MergeTest.VacatedEngineGetsNoTombstoneForACallOfAMissingEngine`.
