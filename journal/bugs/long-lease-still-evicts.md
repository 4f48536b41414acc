# A longer `lease_ms` did not stop evictions

**Found by** an independent test of the runbook.

**Symptom.** With `lease_ms = 300`, ten stalls of a standby for 120 ms caused ten evictions.

**Cause.** The limits for log lag and for a slow link were fixed at 50 ms.

**Fix.** Both are at least `lease_ms`.

**Cost.** With a long lease, setups wait that long for a stalled standby. The defaults are unchanged.

**Test.** `LongLease.StandbyThatStallsForLessThanTheLeaseStaysListed`.
