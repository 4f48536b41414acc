# Audio waited for etcd

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** the promise audit, and the second case by reading the lease code.

**Symptom.** With etcd paused or slow, or the control network down, audio stopped for as long as the fault lasted.

**Cause.** Every takeover and eviction was a write to etcd. The [voters](../voters.md) removed that. One dependency remained without witnesses: a
majority that misses a relay must see every 300 ms that this relay has not challenged the record, and only the active's own reads counted.
An active that alone could not reach etcd lost its lease, and won each following election again.

**Fix.** A reply says when its relay last found the record in etcd, and any relay's read counts.

**Cost.** 8 bytes per heartbeat between relays.

**Still open.** Three relays without witnesses stop 300 ms after losing a relay and etcd's quorum within 150 ms of each other, until etcd is back. To them
this is the same as a partition that leaves the missing relay with etcd. That relay must be able to continue, or the group would not survive the
loss of two relays, and both sides continuing would give two actives. Two witnesses remove the case.

**Tests.** `ThreeRelaysTest.SuccessorWithoutTheStoreKeepsItsLeaseThroughTheReadsOfAPeer`, `ActiveWithoutTheStoreSurvivesTheLossOfAStandby`,
`TakeoverNeedsNoStoreOnceItsOutageHasBeenNoticed`; `KnownIssueLeaseWaitsForAStoreThatFailsTogetherWithARelay` is expected to fail.
