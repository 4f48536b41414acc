# A relay with another etcd key was a confirmed standby

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the core.

**Symptom.** One relay had another `etcd.key_prefix`. It joined, and after a partition it took over beside the active; calls acknowledged meanwhile were lost.

**Cause.** It learned the record from its peers, took its empty key for an emptied etcd, and wrote the record there. The group then had two arbiters.

**Fix.** Heartbeats say whether the sender finds the record in etcd. A relay without a lease writes nothing back while a peer does find it. After 300 ms of that
it logs `etcd_mismatch`, stops writing, and is evicted, until its key holds the record. Comparing etcd's `cluster_id` was rejected: it changes with
a restore, and does not cover the key. The first version also evicted a relay whose answers from etcd took 600 ms; only a read sent after the
disagreement began counts now.

**Cost.** A move to another key or cluster has no standby before the last restart, so the table comes from the engines.

**Test.** `MismatchTest.RelayWithAnotherKeyIsEvictedAndDoesNotTakeOverWhenIsolated`.
