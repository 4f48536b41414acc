# Three open limits had no test (open)

**Found by** a comparison of the README's known issues with the tests. None of them was fixed or attempted here.

| Limit | Cause | Test |
|---|---|---|
| The upgrade from 0.1.0 ends a group's calls | Relays and engines speak only version 2 of their protocols. Engines of 0.1.0 also keep no records from which a new relay could recover | None; one for the first obstacle was deleted, because the break is a past decision. The suite has no programs of that release, so no test carries a call across the upgrade |
| A host that stalls causes a false takeover | A stall that outlasts the lease of 14 ms looks like a crash. The lease grows only after such stalls | `ActiveStallTest` bounds the gap |
| A switchover on an XDP port loses packets | [Not traced](../kernel-queues.md#switchover) | None. At 1.8 M packets/s two of four runs lost nothing. Every run loses packets only from 6 M, where the result depends on free cores |
