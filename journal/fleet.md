# A million calls, on one machine and on 212

## One machine

**Problem.** `fleet.toml` failed with gaps of seconds. Its 211 processes used 26 of 32 cores for 1.3 M packets/s, and the
profile's largest entry was the scheduler's. An engine woke about 700 times per second, for a few packets each time.

Single runs of a 10 s copy of the scenario, on a machine that was also compiling. Relays and segments were changed at the
same time, so only the engines' column belongs to these changes. They were measured in pairs, not each by itself.

| Change | Engines' cores | Result |
|---|---|---|
| `baseline` | 10.5 | 82,546 missed deadlines, 6% loss |
| Control messages served on the media tick; tick 3 ms to 5 ms | 8.4 | 51,680 missed deadlines, 1.2% loss |
| A visit dials only the group's last known active | 6.6 | Passed; engine crash 70 ms |

I expected the first change to halve the cost, since it removes two thirds of the wake-ups. The next profile showed TLS
key exchange in engines and relays (libcrypto was 12% of the relays' control threads): every engine visited a group
once per second, with three handshakes, of which only the active's was of use. Longer intervals between visits were not
tried, because they would slow the pool's reaction to a shift of load.

The whole scenario then passed once (engine crash 91 ms), and failed in a later run at load average 70 with 2.7% loss and
153 ms. The busiest segment had one thread, sized by packets, which datagrams kept 60% busy. With two threads, seeds 1 and
2 passed, and seed 3 had one gap of 119 ms at the start of a call. None of these runs had the machine to itself.

Engines that fail together with the active were declared down only 150 ms after the takeover, which is most of the rack
failure's gap.

Serving control on the media thread is off by default in the library: an engine with a core of its own gains nothing.

## What only separate machines showed

All three were faults of the lab, which had only run on loopback addresses with one clock.

1. An engine joined its group before its clock offset arrived, and recorded sessions 4.5 s in the future. A node on
   another machine is now created when its offset arrives.
2. After a power loss, four calls seemed silent for good. Their sessions had started after the last copy of the lost
   machine's records, and the checker took a packet from an unknown sender for the end of the stream.
3. Copying whole record files every 20 ms was slow, and the gap counts from the last copy: 159 and 201 ms for a power loss,
   against 78 and 85 ms for a partition and a pause. With changed blocks only, 15 power losses on the larger cluster had
   gaps of 70 to 223 ms, median 123 ms.

## 212 machines

The first run of the skewed fleet lost 19% of 200,000 packets/s, with no fault. I had sized the load in bytes, but the
limit was datagrams: the tunnel of the busiest segment's machine saturated at 76,000 per second, in and out together, and
a probe and a reply every 3 ms for each of its engines need about that many. Packets queued for 800 ms, beyond the 100 ms
drain interval, and **18 were misdelivered**: P2's bound on network delay is a real condition.

A longer probe interval would not have helped enough, since media causes datagrams too, and it would have changed the
product's configuration. `engine_batch_ms` spaces the datagrams of the stand-in network instead.

Every run of 8 groups, 160 engines and 1,000,000 calls, in order. "Faults" are the power loss of one engine, then of two
actives and four engines, then a partition of one active and two engines.

| SBCs | Packets/s | Setting | Faults | Result |
|---|---|---|---|---|
| Skewed | 163,000 | G.711, no batching | None | Failed, as above |
| Skewed | 213,000 | G.729, 8 ms | None | Failed: 132 gaps of up to 183 ms |
| Skewed | 215,000 | Same | All | Inconclusive (a sender stalled for 111 ms): 20 gaps of up to 111 ms and 7 late losses, around an unplanned takeover and re-pin |
| Equal | 492,000 | Same, nice -10 | Two kills | Passed |
| Skewed | 215,000 | Same | All | Inconclusive (103 ms): 478 gaps of up to 173 ms and 19 late losses, with two unplanned takeovers |
| Equal | 454,000 | 160,000 setups/s | None | Failed: 13 gaps of up to 121 ms |
| Skewed | 175,000 | 10 ms | All | Failed: 134 gaps of up to 133 ms, 1,273 late losses, 62 calls on the wrong engine |
| Equal | 216,000 | 8 ms, other machines | All | Inconclusive (101 ms): 49 gaps of up to 117 ms and 123 late losses, with seven unplanned re-pins |

I stopped there, since further runs would only have been a search for a quiet 20 s. In the fifth run an unplanned takeover
had already replaced one of the two actives that lost power. Longer relay timeouts were not tried.

On many machines the host withheld 10 to 45% as much CPU time as they used. A lower packet rate did not help. A real-time
process on every machine, in the third run, overslept by 40 ms only twice, so whole machines rarely stopped; the stalls
were of single vCPUs or of the tunnel, and I could not tell which.

The 62 calls: by the relays' logs, that partition took effect machine by machine over 300 ms. The active had lost its
connections to some engines but still reached its standbys and the lab, and acknowledged calls on those engines before it
re-pinned them. None was lost. The checker excuses this only after the fault's start, which it takes from the machine's
last answer. It was left as it is.

A "late loss" is one packet of a scaled stream. With 20 s between packets, the checker cannot tell a loss in an unplanned
re-pin from a stream that never recovered from an earlier fault, and assumes the worse.

## Drains and restarts in a shared pool

An engine registers as a new incarnation at each join, which ended an operator's drain. Having the engine remember the
drain fails in the likeliest case: the operator drains an engine that is unreachable. So the relay keeps it, under a run
identifier that only a restart changes. The engine is told too, because it would otherwise join a group in which the
operator could not have drained it.

The first simulation of engines that choose among groups failed 7 of 600 seeds. A restarted engine that chose other groups
stayed "down" in its previous ones, which raises an alert: relays looked for a newer registration every 30 ms, and a visit
lasts a few. A visit now clears the record. The simulation accepts such a record until then, and a test in
`tests/control` requires it to be gone 12 s after the restart. 800 seeds pass.
