# A running group adopted the record of another history

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the operator's tools.

**Symptom.** Adding a witness of an earlier installation, or restoring a backup from an abandoned branch of the record, caused a recovery takeover.
With other relay ids in that record, the group stopped for good.

**Cause.** Voters ordered records by generation alone. Only records from etcd were checked for their origin, which a branch shares.

**Fix.** While a relay has granted a lease within 1 s, it refuses a record that has another origin, lists an earlier incarnation of it, or lists none of its relays.
The active exceeds that generation, and a voter that changes origin discards its vote as a reboot would. If both histories have an active, the higher generation
still wins, so they cannot outbid each other forever. Refusing every record that omits the active's set was rejected: a successful challenge writes such a record.

**Cost.** One more write to etcd.

**Tests.** `ReusedWitnessTest`, `ForkedBackupTest`.
