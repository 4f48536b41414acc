# An etcd restore during a relay fault lost calls

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the core.

**Symptom.** A standby was cut off, and etcd was restored to a view that still listed it. It took over with its old table: 20 of 40 calls were lost in 7 of 8 trials.

**Cause.** The value in etcd alone decided which relay's table was current.

**Fix.** The [voters](../voters.md) hold the view. A lone relay must challenge the record for 300 ms, and the active restores the current record within 100 ms.
A relay that wins without being listed merges the engines' records.

**Cost.** None beyond that of the voters.

**Tests.** `GroupTest.LiveGroupRepairsARestoredEmptiedOrUnrelatedStore`, `Restore.IsolatedRelayDoesNotTakeOverThroughABackupThatListsIt`.
