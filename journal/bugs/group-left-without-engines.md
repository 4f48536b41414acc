# With more than three groups on a small pool, a restart left a group without room

**Found by** an independent test of the operator's procedures. Release 0.1.0 has the fault too.

**Symptom.** Five groups shared four engines, at 55% load. After a rolling restart of the agents, or one crash, all calls of one group stayed silent,
while an engine ran no call. Eight groups on 20 engines also refused calls from 83% load.

**Cause.** Three faults added up.

- An engine served three groups, and exceeded that only to give a group its second engine. A group with few engines has a reserve that is a large part
  of its quota, and those reserves kept engines from joining a group that was short.
- A restarted engine first gives half of its capacity to each of two groups. A group's reserve is its largest quota, and each engine provides a part of it in
  proportion to its quota, so that large quota sustained itself and displaced other groups.
- The reserve ignored the calls of an engine that offers no quota and is finishing them.

**Fix.** An engine joins every group with fewer than 20 engines, beyond its limit if none of its groups has more. In a pool of up to 20, the reserves then add up to
one engine. `Demand.max_useful_quota` states the second largest quota, and an engine grants no reserve for what exceeds it. The reserve covers the load of an engine without quota.

The pool model with eight groups refuses this load on a ramp to 95%, after 20 restarts (three seeds):

| Engines | Before | After |
|---|---|---|
| 4 | 3,900 to 7,400 | 0 |
| 12 | 18,000 to 23,500 | 0 |
| 20 | 16,400 to 20,200 | 0 |
| 30 | 7,100 to 12,900 | 3,200 to 5,200 |
| 40 | 3,100 to 8,300 | 5,100 to 9,500 |
| 50 | 300 to 1,200 | 6,400 to 9,900 |
| 60 | 0 to 100 | 0 to 5,600 |
| 80 | 0 | 0 |

**Failed attempts.** A minimum of 8 engines changed little for 12 or 20. Keeping 8 as the minimum for retiring, with 24 for joining, made engines change groups
50 times a second. Dividing every reserve equally among a group's engines was worse from 30 engines on.

**Cost.** An engine of a small pool has connections and probes for every group. Pools of 40 to 60 engines refuse up to 3% earlier, because small groups hold more engines.

**Open.** Pools of 21 to about 70 engines still refuse early: `KnownIssueReservesOfManyGroupsCauseEarlyRefusals`. A group that has one engine has no reserve.

**Tests.** `SmallPool` and `Reserve`. `LargePoolTest` required the limit of three groups in a pool of 8 engines, which was the fault. It now requires it with 64.
