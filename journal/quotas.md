# Sharing engines among groups

**The negotiation described here is deleted.** Each group has a fixed, weighted share: see [engine-shares.md](engine-shares.md). The ledger under "Safety" remains.

## Problem

Eight groups share 160 engines of 7,500 units, and the busiest group has a third of a million calls. No engine may be
overrun, even by a partitioned group; no group may be refused below 95% of the pool; and there is no coordinator. An
engine cannot simply serve all groups: each costs three connections and 333 probes per second.

The margin is small. At 95% the pool has 67,000 free units, and each group keeps its largest quota as a reserve, about
27,000 in all. So every group must be within about 3% of its ideal total.

## Safety

The engine counts, per group, the largest of its unconfirmed offers, the last confirmed quota and the cost of its
sessions. An increase takes only what the others have released. That leaves one hard case: giving up on a group whose
log still records a quota. If the engine returned later, the group could use that quota before it saw the new offer.

The answer is one incarnation per membership rather than per process. A quota then ends with the membership. The same
mechanism handles a leave timeout, an unreachable group without calls, and the restart of a third-party engine.

## Method

`tests/engine/pool_model.hpp` runs 160 production control planes against a fluid model of the relays, with a 50 ms
round trip and a 60 s mean hold time. It has no Poisson noise. One run is: ramp to 1,000,000 calls in 10 s; hold 30 s;
ramp to 95% in 10 s; hold 20 s; return; then reverse the skew over 120 s. Each variant changes one thing in the chosen
policy as it was before the minimum engine count (below). "Refused" is the peak load that could not be placed, for
seeds 1 / 2 / 3.

| Variant | Refused at 95% | Refused in the reversal | Quota changes in 20 s of constant load |
|---|---|---|---|
| Chosen | 0 / 0 / 0 | 0 / 0 / 0 | 211 / 84 / 176 |
| Capacity divided in proportion to requirement | 60,810 / 61,234 / 97,552 | 419,258 / 414,189 / 450,769 | 236 / 317 / 120 |
| Three random groups, never changed | 6,629 / 868 / 0 | 0 / 0 / 32,228 | 0 / 0 / 0 |
| Join, but never retire | 0 / 0 / 0 | 0 / 0 / 0 | 152 / 140 / 207 |
| Start with three groups, not two | 0 / 0 / 0 | 0 / 0 / 0 | 363 / 360 / 452 |
| No tolerance on offers | 0 / 0 / 0 | 0 / 0 / 0 | 98,803 / 101,928 / 81,421 |

The chosen policy also refused nothing when the million calls arrived in 3 s.

## Dividing the capacity

A group's requirement on an engine is its quota there times `(load + reserve) / total quota`. Dividing in proportion to
that is iterative proportional fitting, and looks like the obvious choice. But it is multiplicative: a group with a tiny
quota, such as one that the engine has just joined, has a tiny requirement and barely grows. (The variant was not tuned:
it had a floor of 30 units per engine, and the same tolerance.)

Giving each group its requirement plus an **equal** part of the remainder has the fixed point
`quota = (engine's free capacity / groups) / headroom`. A group's quotas grow without bound as its headroom nears zero, so
it runs out only when its engines do. A new member gets a useful quota in one step, and an idle pool is divided evenly.

Every changed offer is a log entry. The tolerance is 10% of the quota's unused part, so it tightens as the pool fills.

## Choosing groups

About once a second, at random, an engine connects to another group, offers nothing and reads its demand. It joins if
that group's headroom is below 0.8 of its own. If it already serves three, it retires the one that can best spare it,
provided that this group would still have twice the candidate's headroom. Retiring moves no call: the engine offers 0
and waits, so balancing is never audible. At peak the busiest group had 111 to 117 engines, and the smallest count was 30.

Random membership was better than expected: it carries the million calls. It fails only near 95% or after a shift.
Retiring looked useless in the table, until a ninth group was added at run time and given a third of the load over 60 s:
without retiring, 156,210 units were refused.

That test also found a fault. The idle new group had full headroom as soon as one engine joined it, so no second engine
did. It had no failover, and refused up to 531 units in its first second. A group with fewer than 8 engines now counts
as having no headroom, and the test refuses nothing.

## Limits

- Reserves add up. With 8 groups on only 40 engines they take 8% of the pool, and 4,100 units were refused at 95%. With
  20 engines, refusals began at 83%. Only a reserve shared among groups would help, and that needs coordination.
  [A later fix](bugs/group-left-without-engines.md) removed this for pools of up to 20 engines.
- An engine that serves three groups and has retired a fourth visits no other until that group's last call ends.
- An unreachable group with calls keeps its quota until it returns or is removed from the engine's configuration.

## Very small pools

An audit ran four groups on two engines. Six memberships cannot give each group two, so an engine's crash silenced a group for
seconds although the other had room. An engine now exceeds its limit if the candidate has fewer than two engines and none of its own
groups has more than two. Without the second condition, one group with a dead media link would attract every engine of a large pool.
