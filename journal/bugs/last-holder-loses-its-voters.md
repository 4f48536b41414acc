# Relays that restarted together took the last holder's majority with them

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** CI, in `GroupKeepsItsTableWhenAllMacsChangeAtOnce`. It failed in 4 of 32 repetitions.

**Symptom.** The MAC addresses of three relays changed at once, and all three began to leave. The active stayed, as the last holder
of the table, but lost its lease for 200 ms and then ran a recovery. Without witnesses that is a gap in every call.

**Cause.** Two rules assumed that relays which all leave also all exit, as they do on `SIGTERM`. A leaving active kept the votes
of its leaving peers in the set, and those peers exited without waiting for their removal.

**Fix.** The coordinator knows the exit condition. Both rules apply only to a relay that may exit without a successor.
The test then passed 64 of 64 repetitions.

**Failed attempt.** At first the active also removed its own vote, because it was leaving too. The empty set crashed it.

**Cost.** Such a standby exits one write to etcd later.

**Test.** `LastHolderOfTheTableKeepsItsLeaseIfAllRelaysLeaveAtOnce`.
