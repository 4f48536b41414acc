# An undecodable value in etcd stopped audio after a crash

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the core.

**Symptom.** With arbitrary text at the group's key, `ctl wait` said ready. After the active's crash, calls were silent for all 5 s observed.

**Cause.** Without witnesses, a successor keeps its lease only while etcd shows the record unchallenged, and no relay overwrote a value that it could not decode.

**Fix.** An active with a lease overwrites it. Without an active, the relays replace it once all of them answer, which excludes a later release as its
author. Until then `arbiter_reachable` is false.

**Cost.** None measured.

**Tests.** `GroupTest.UndecodableStoredValueIsReportedAndOverwrittenByTheActive`, `ColdStart.UndecodableStoredValueIsReplacedOnceAllRelaysAnswer`.
