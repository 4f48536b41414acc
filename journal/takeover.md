# Takeover

Figures come from the simulation in `tests/failover`: virtual time, 50 to 100 µs between relays, and a uniform delay of up
to 1 ms each way to the store unless stated. They compare protocol choices and are not audio gaps on real processes. Each
mechanism was switched off alone.

## One store request on the critical path

A standby must know that etcd is up before it sends its compare-and-swap (CAS), because an unanswered CAS stops its grants.
Time from the kill until a standby has a lease and a committed first entry; median / worst of 200 seeds, in ms:

| Lease, store delay | Read when the grant expires | Read at 40% of the lease (chosen) |
|---|---|---|
| 30 ms, 1 ms | 30.8 / 33.2 | 30.0 / 31.7 |
| 30 ms, 5 ms | 37.5 / 44.7 | 32.9 / 37.6 |
| 12 ms, 1 ms | 13.7 / 15.3 | 12.9 / 13.8 |
| 12 ms, 5 ms | 20.2 / 26.6 | 16.1 / 20.6 |

Standbys also exchange heartbeats with each other, so one CAS removes both relays when two fail together. Both standbys
race, with no rank: the loser stays listed, and a rank would only add delay when the first is dead.

## Detector

- **Own stalls.** Timeouts run on a clock that advances at most two heartbeat intervals per poll. With all three relays
  paused for 100 to 110 ms, the view changed in 198 of 200 runs without it and in 0 with it.
- **Round trip in the lease.** A lease counted from the send time is over before its grant arrives if the round trip is
  longer. With 25 ms each way, the group had no standby for the whole 5 s observed. The active now requests the lease plus
  the measured round trip, and the same group was complete for all 5 s, after one eviction and rejoin at the step in delay.
- **Loss.** In 120 s with independent loss on every link, there was no view change up to 10%. At 20% there was none with
  3 ms / 30 ms timers, and one eviction and rejoin with 1 ms / 12 ms.
- **Log lag.** The first timeout was 250 ms, to outlast one TCP retransmission. That was wrong: the whole-cluster simulation
  showed a hung standby blocking anchor commits until streams had gaps above 100 ms. It is now 60 ms. 250 ms remains when
  all of several standbys lag, since evicting them would leave one copy of the table because of load.
- **Back-off.** The cap was 2 s. Seed 4284 left a healthy relay unlisted beyond the test's limit, during which a double
  failure would lose the table. The cap is now 1 s.
- **Handover interval.** Handovers were 1 s apart at least, in case a fault follows the active role. On real processes a
  worker that hung just after a handover then cost 984 ms. A stalled relay is now exempt, and the interval is
  250 ms ([simulation.md](simulation.md#100000-seeds)).

## A store that goes back

The CAS compares the value, not etcd's revision, which repeats after a restore. That also lets a heartbeat carry all that
a CAS needs, so no relay has to read a view before it can replace it.

The first version let any member that saw a higher epoch, and did not find it in the store after 300 ms, continue above
it with its table. As an experiment, random restores were added to the other random faults: 5 of 600 seeds failed. Four
came just before or at an empty start, after every member had restarted, and were not analysed further. In seed 493 a deposed active
resumed its stale table, although it had been told of a later epoch; that would revive deleted calls. Now a relay needs
proof that the higher epoch does not descend from its own view: a lease held after seeing it, or word from every listed
standby. Without proof it withholds even a pending CAS, and waits for the operator.

One case cannot be closed: a relay that missed a view change and hears nothing but a restored store. So restores have
directed tests and are not in the random schedule, and `docs/failover.md` states the limit.

## Testing the tests

Every test passed on its first run, which proved little. Of 11 mutations of the coordinator and replica, 3 survived: listing
an unconfirmed follower, accepting stale progress, and dropping a follower whose listing was pending. The checker only
noticed a missing entry when that relay took over. With the model's invariant added (every running member of the stored
view holds every acknowledged entry, at all times), seeds 1, 91 and 77 catch them. Seeds 1 to 10,000, with 80 faults
each, then passed.

## A standby on a slow link

Every timeout was extended by the measured round trip, so that a group works across a slow link. With 55 ms of delay each way on one
of two standbys, that standby was evicted and then listed again, and each anchor waited for it: 848 gaps of 110 ms in 4 s, on calls
that the fault should not touch. A fixed limit on the round trip would leave a group with only slow links without a standby. So the
limit is relative: 60 ms more than another standby that is granting.
