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

## Locating the stalls

A cluster of 90 machines carried the busiest group alone: 330,000 calls on 80 engines. Beside the lab, a small program on
each machine logged oversleeps of a real-time thread per vCPU and of a normal thread, and UDP round trips to the segment's
machine. One run each, of 20 s:

| Setting | Packets/s | Datagrams/s, segment's machine | Worst gap outside faults | Worst round trip, active to segment |
|---|---|---|---|---|
| Default timers, 8 ms batches | 87,000 | 30,000 | 165 ms | 156 ms |
| Probes and heartbeats every 10 ms | 166,000 | 30,000 | 103 ms | 110 ms |
| The same | 87,000 | 30,000 | 89 ms | 96 ms |
| And 20 ms batches, a fifth of the round trips, with faults | 87,000 | 16,000 | 64 ms | Below 40 ms |

I had expected stalled vCPUs. In the first run no thread overslept by 30 ms. The gaps matched the round trips of one link,
while heartbeats and other machines' round trips to the same segment were prompt. One thread of the tunnel on the segment's
machine was 88% busy. Without Pomona, an echo between ten pairs of machines had 7 stalls of over 70 ms in 15 s at 20 MB/s, 5 at
real-time priority, 5 with affinity too, and none at 10 MB/s. (A lab ran beside part of that test. An earlier one on idle
machines also stalled for about 120 ms at 20 MB/s.)

Two costs were ours. By calculation, probes and canaries were 77,000 frames/s for 115 engines, more than that group's media; their
rate is now limited. And a lab engine with `engine_batch_ms` also delayed what it received, so the interval counted twice.

Every further run of the skewed fleet on 212 machines, with all faults and the timers of `benchmarks/fleet/machine_faults.toml`
(commit `246116f`; from the third on, `8ceb4e5`). Two more starts were void, because the power was cut before t = 0.

| Change | Packets/s | Result |
|---|---|---|
| Those timers, 20 ms batches | 214,000 | Failed: one late loss |
| Partition by a firewall rule | 214,000 | Failed: 99 gaps of up to 135 ms, in the busiest group |
| Half the full-rate calls, probes every 20 ms, one relay machine with 78% steal time replaced | 173,000 | Failed: 38 gaps of up to 126 ms |
| Calls and probes as before; `SCHED_RR` for relays, segments and the busiest SBC. Seed 1 | 214,000 | Passed |
| Seed 2 | 213,000 | Passed |
| Seed 3 | 213,000 | Failed: one gap of 101.5 ms, while the active's round trip to its segment was 77 ms |

In the first, the network's own partition again spread over at least 200 ms. The active re-pinned an engine that it had already lost,
before the lab saw the fault begin. The checker has one start time per fault, so I changed the injection and not the checker. A
partition that spreads has therefore never passed, although that run lost no call and put none on a wrong engine.

A lower rate did not help, and left two failed engines without any full-rate call to measure. In that run the active evicted its
standby for log lag during the gap, with prompt heartbeats and almost no steal time. That suggested normal threads waiting for a vCPU,
which led to `SCHED_RR`. Three runs do not prove it.

## Saturation

Closed-loop setups grow to 101%, 90% and 87% of linear on 2, 4 and 8 groups. With one group the control thread was 82% busy. I
blamed hosts shared among the virtual machines, but eight one-group labs at the same time reached 528,223 and 533,381 setups/s,
alternating with 433,886 and 433,051 for the fleet. (Four of those 16 labs, all above 73,000 setups/s, had gaps above 100 ms.)

So the shared pool costs 13 to 18%. A group there has up to 60 engines instead of 20, each with a write of deletions every 25 ms and
a `Demand` every 50 ms, and it also serves visits.

### What the shared pool cost

On one machine, one group reached 129,000 setups/s with 20 engines and 67,000 with 60 engines of a third of the capacity. `ss`
counted 9,300 and 16,000 writes/s to the engines, far more than those intervals explain. The outbox kept the deadline of deletions that
had already left with a session. That deadline flushed later deletions early, and each flush started another deadline.

Three saturated groups that share 60 engines on one machine, in thousands of setups/s. Each row includes those above, and the rows alternated:

| Change | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| None | 214 | 199 | 177 |
| A deadline ends when its deletions leave | 285 | 274 | 254 |
| A run of calls is 1/128 of the engine's capacity, not of the group's quota there | 312 | 321 | 324 |
| Waiting deletions are one message, not one per log entry | 315 | 296 | 207 |
| Deletions of ended calls wait for the next `Demand` | 314 | 299 | 213 |

The machine slowed down during round 3: the next run, of unchanged code, had half its earlier rate. The last change, which had been my
first guess, shows no gain in throughput, nor does the one before it. I kept both because they remove work per engine. No session waits longer than before.

One group with 20 engines gains nothing measurable (125 / 135 / 68 before, 123 / 95 / 104 after), although its writes fall from
5,500–8,600 per second to 2,600–3,200. With all changes, 20 and 60 full-sized engines gave 102 and 100, with 12% and 15% of the control thread in `sendto`.

On a new set of virtual machines, summed over the labs that ran at the same time:

| Groups per lab | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Round 1 | 565 | 572 | 551 | 571 |
| Round 2 | 580 | 545 | 550 | 554 |
| Round 3 | 499 | 544 | 472 | 511 |

One run of the previous code with 8 groups, after round 3, gave 500. That is within these machines' drift, so they show that growth is
now linear, but not how much of that the changes caused.

An earlier round is not in the table. My script started most of its labs at the wrong time. The five that finished reached 67 and 61 (one group; passed), 126, 263 and
523 (2, 4 and 8 groups; failed on 4, 377 and 745 gaps of up to 121, 283 and 979 ms). Every example was in one group, whose segment's machine had
76% as much steal time as CPU time. I replaced the seven machines with 40% or more, once, before all other runs.

## What batching added to a stall

The gap of 101.5 ms came from a stall of 77 ms. `engine_batch_ms = 20` could add a whole interval in each direction. An engine's
tick drifted against its batches, so streams near a boundary alternated between two. And after a stall, the segment sent the first frame
at once and made the rest of the backlog wait.

One machine, UDP, with the active paused for 55 ms eight times per run. The worst gap of each of three alternating runs:

| Change | Worst gap, ms | Mean of the 24 pauses, ms |
|---|---|---|
| None | 73 / 74 / 70 | 64 |
| A packet's due time decides its batch | 67 / 65 / 67 | 60 |
| And the segment sends an unusually large datagram at once | 58 / 60 / 56 | 55 |

My first version of the second row failed all six runs that had it: a session that started just after a boundary left its schedule.

The three runs of `machine_faults.toml` on 212 machines were decided in advance, and are in [earlier-figures.md](earlier-figures.md#machine-faults).
No established call had a gap above 100 ms outside the faults, but two runs failed on one stream each:

- Seed 1: a call was set up just after the rack's power loss, on a healthy engine and relay. Its session started 2 ms
  after the acknowledgment, its first packet was lost, and audio arrived after 176 ms. Its group re-pinned 6,300 calls meanwhile. I did not find the cause.
- Seed 3: a call lost one packet in the partition and was re-pinned. During start-up it had opened a session on one of the partitioned engines, and
  26 ms later one on another, 204 ms after its acknowledgment. Presumably that was the original session, delayed on its connection. The checker orders
  pins by the sessions' start times, so it took the call for unaffected. I left the checker as it is.

## One group with the default timers

Two of the first three runs of `one_group_faults.toml` had a false takeover, one of them while a returning relay caught up. A lease of 12 ms is
too short for this tunnel.

One engine partition had a gap of 258 ms. That was a second re-pin: a survivor did not answer on its control connection for 200 ms after it was sent its sessions. I suspected BBR's pacing, but the
lowest rate that `ss` showed was 587 Mbit/s. I then suspected a receive window below the 60,000-byte MSS, but 1,800 bursts of that size on test
connections took at most 54 ms, with or without a larger buffer. The cause is unknown.

## The start-up that hung

On an overloaded machine, `fleet.toml` stopped at 741,300 calls without refusals, and the lab blamed `engine_capacity`. I suspected the
quotas. Confined to 8 cores, the lab did not even start its calls in 42 s, while the relays, asked directly, had all their engines and
quota. The orchestrator's connections were timing out in their TLS handshakes, and it repeated all of them: its figures were stale.

That host's OpenSSL configuration prefers P-384. Both sides of one handshake took 6.2, 5.9 and 6.3 ms, against 0.43, 0.54 and 0.57 ms
with X25519. Every visit paid that on a relay's control thread. With X25519 the same 8 cores reached 729,000 calls in 42 s. The lab now
also tells stale figures from refusals.

## One machine again

A 7 s copy of `fleet.toml`, with the machine to itself, but its speed drifts by a quarter between runs. Only adjacent rows of the last
six compare.

| Change | Cores, all nodes | Engine crash | Unplanned re-pins | Verdict |
|---|---|---|---|---|
| Before | 21.7 | 89 ms | 0 | Passed |
| X25519 | 20.4 | 61 ms | 0 | Passed |
| Probe limit, together with shared memory | 16.3 | 65 ms | 6 | Failed: 8 late losses |
| The same, all nodes under `SCHED_RR` | 24.6 | 209 ms | 4 | Failed |
| Each engine pinned to a core | 20.8 | 105 ms | 15 | Inconclusive |
| Its control run | 20.3 | 87 ms | 6 | Passed |
| Only engines under `SCHED_RR` | 21.5 | 70 ms | 0 | Passed |
| Its control run | 19.9 | 85 ms | 19 | Passed |
| Only engines under `SCHED_RR` | 21.0 | 70 ms | 0 | Passed |
| Its control run | 19.6 | 60 ms | 0 | Passed |

An engine's longest wait for a core within 50 ms was 2.6 and 3.3 ms under `SCHED_RR`, against 92, 6.5 and 7.8 ms, and 125 ms when
pinned. I kept `SCHED_RR` for engines, at a cost of 1.5 cores, because a false re-pin can fail the run.

## Drains and restarts in a shared pool

An engine registers as a new incarnation at each join, which ended an operator's drain. Having the engine remember the
drain fails in the likeliest case: the operator drains an engine that is unreachable. So the relay keeps it, under a run
identifier that only a restart changes. The engine is told too, because it would otherwise join a group in which the
operator could not have drained it.

The first simulation of engines that choose among groups failed 7 of 600 seeds. A restarted engine that chose other groups
stayed "down" in its previous ones, which raises an alert: relays looked for a newer registration every 30 ms, and a visit
lasts a few. A visit now clears the record. The simulation accepts such a record until then, and a test in
`tests/control` requires it to be gone 12 s after the restart. 800 seeds pass.

The same three seeds then ran on new machines, once after each change. No timer, load or limit changed.

| Round | Change before it | Passed | Unplanned takeovers; re-pins | What failed |
|---|---|---|---|---|
| 1 | (the runs above) | 1 | 2; at least 1 | 49 and 32 scaled streams that lost one packet in a false takeover |
| 2 | The checker attributes a loss to a later takeover by its time | 1 | 0; 1 | 1 and 8 packets lost when the clocks were set back |
| 3 | The segment measures a frame's age by the monotonic clock | 1 | 3; 1 | 30 and 2 streams, presumably whose last packet was lost in a false takeover |
| 4 | The checker needs no following packet | 2 | 1; 3 | 4 streams that lost one packet in a false re-pin |
| 5 | It treats a re-pin from a healthy engine like a takeover | 3 | 0; 0 | |

Round 2 was a real defect, of the lab's switch: socket timestamps are wall-clock times, so a forward step expired the frames in its queues.
The other failures were one flaw of the checker, which I fixed in three pieces because I had not listed its cases first. A scaled stream
sends once in 4 s, and its first packet after a deadline was taken as the test of its recovery, whatever else had happened by then. In
rounds 3 to 5 no full-rate stream had a gap above 56 ms outside the faults. Round 5 had no false failover, so it would have passed
without the checker's changes, and only unit tests show the last of them.

## A profile after voters, receipts and position reports

At `3b33acf`, `fleet.toml` failed on one machine. One run of a 10 s copy was profiled, including its 44 s of start-up. Other jobs at low
priority took four of the 32 cores, and the lab could not generate the whole load.

| Threads | Mean cores | Largest part |
|---|---|---|
| Engines | 5.3 | The kernel, 37% |
| Heartbeat, renewal and witnesses | 3.7 | Task switches and wake-ups, half of the heartbeat threads |
| Workers | 2.8 | Position reports, about half of worker 0. Their SipHash tags alone are 15% |
| Control | 2.7 | No function above 5% |

I had suspected the links over two networks. Polling them is about 1% of the control threads. The larger new costs do not depend on the packet
rate: lease renewals for 40 voters, and ten reports per second for each of a million legs, most of which send one packet in 4 s.

The collapse was in the busiest group, which had 246,000 calls. Its control threads stalled, so it evicted standbys for log lag and handed over three times.
When its active was killed, no standby was listed, and the merge took 1.3 s. Each eviction costs the overloaded thread a snapshot, and each handover
the engines' inventories, so both probably prolong the overload that caused them. None of this has been changed.

`setup_rate.toml`, shortened to 8 s, had a p99 of 7.5 ms and 263 MiB in one run under the same conditions. The profile of its active's control thread
was flat: `memmove` had 5%, and no other function more than 2.3%.
