# Starting etcd empty during a partition gave two actives

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent check of clients' records under faults.

**Symptom.** A standby and a witness were cut off for 3 s. etcd then restarted empty, reachable only from them. Both sides served, and 12 calls
got about 2,000 packets of an older epoch in 5 s.

**Cause.** A relay without a lease wrote its own record into the empty store. The majority had long replaced that record, so nobody opposed its challenge.

**Fix.** Without a lease, a relay repairs the store only while it reaches at least half of the voters.

**Cost.** A group that has lost both etcd's data and most voters needs `ctl recover`.

**Test.** `GroupTest.MinorityDoesNotWriteItsOutdatedRecordIntoAnEmptiedStore`.
