# The gap across a takeover

## Problem and result

At the baseline, a relay crash or pause at 12 M packets/s left a gap of 74 to 85 ms. The target was 50 ms, and the goal 25 ms.

The gap is quantized. The worst stream loses `ceil(outage / 20 ms)` packets, and its gap is 20 ms for each, plus the extra
latency of the next packet. So the outage has to end within 20 ms, and below that only latency matters.

`takeover_timeline.py scenarios/pocatel_full_rate.toml` (in `benchmarks/takeover`), segment transport, otherwise idle
32-vCPU virtual machine, three alternating runs:

| | `baseline` | `f515454` |
|---|---|---|
| Worst gap, pause | 161 / 63 / 73 ms | 35 / 38 / 39 ms |
| Worst gap, crash | 76 / 74 / 76 ms | 35 / 39 / 37 ms |
| Outage | 34 to 57 ms | 14 to 16 ms |
| Streams that lost more than one packet, of 240,000 | 165,000 to 240,000 | 0 |
| Latency of the last packets before: median, maximum | 2, 4 to 7 ms | 2 to 3, 3 to 6 ms |
| Latency of the first packets after: median, maximum | 5 to 77, 15 to 104 ms | 5 to 10, 14 to 25 ms |

**No stream loses more than one packet, but the 25 ms goal is missed at peak**, by the latency in the last row. With 4,000
calls at the real packet rate, ten takeovers gave 21.5 to 24.5 ms. [Later changes](#deferring-reconciliation) met the goal at peak.

Unless stated, the figures below come from a shared machine at a load average of 40 to 70, whose host also withheld CPU time.

## Where the time went

| Step | Before | After |
|---|---|---|
| Last heartbeat until the new view: lease and compare-and-swap (CAS) | 30 + 2.5 ms | 12 + 3 to 5 ms |
| New view until forwarding: the epoch's first commit | 5 to 33 ms | 0.9 to 1.7 ms |
| Announcement until senders use the new relay | about 1 ms | about 1 ms |

I expected etcd or a burst of checkpoints to be the second cost. It was reconciliation: the new active asked all 20 engines
for their sessions at once, and compared 120,000 of them before it read the standby's answer that the media waited for. Engines
are now asked after that commit, over at most 12 probe rounds. With the 12 ms lease on both sides, last heartbeat to
forwarding went from 15.9 to 47.2 ms (median 36.8) to 15.3 to 18.3 ms (median 16.0), in 15 takeovers each (`4ab9321` against
`d3f5602`, on a separate machine whose host was busy).

## Detection

Scheduling stalls exceed 20 ms, so a shorter timer alone would cause false takeovers. To see whether stalls hit one CPU or all, eight
threads each woke every 2 ms for 240 s. The first was `SCHED_FIFO`, the next four at nice -10.

| Threads, of which any may signal | Longest silence | Silences above 10 ms |
|---|---|---|
| 1 | 51.4 ms | 5 |
| 2 | 8.5 ms | 0 |
| 5 | 7.6 ms | 0 |
| 8 | 2.5 ms | 0 |

This also fits a false takeover in `test_every_traffic_key`, after a 70 ms silence. That run lost about 50 packets, where
a stalled worker would have lost about 800, so only the heartbeat thread stood still. The test thread allocates nothing and
shares no lock, so page faults are not needed to explain it; they were not ruled out either.

| Option | Assessment |
|---|---|
| Two heartbeat threads on one coordinator | A stall while holding its lock stops both. Not built |
| Standbys watch the media | They would have to receive it; see the cost of the buffer below |
| **Workers and the control thread send a keepalive when the heartbeat thread is 1 ms late** | One clock read per poll, and no traffic until a stall |

A keepalive does not extend the lease; it only delays a takeover that the expired grant permits. The Spin model lets any step
be delayed, so it needed no change. But the lease then lapses in every stall, which only a relay behind a guard can forward
through. Without a guard the lease stays at 30 ms, and a crash costs two packets.

Two more delays are for loss, which keepalives do not cover. False takeovers in 120 s of the simulation in `tests/failover`,
one seed, with a 12 ms lease; there were none at 5% loss:

| | 10% loss | 20% loss |
|---|---|---|
| Fixed timeout, one standby | 4 | 53 |
| Adaptive timeout, one standby | 2 | 5 |
| Fixed timeout, two standbys that tell each other when they last heard the active | 0 | 4 |
| **Both** | 0 | 0 |

The adaptive timeout stops at 30 ms, the previous fixed value, so a noisy host costs two packets and not more. Its first version
learned only on the standbys. A test with repeated 18 ms pauses showed a second false takeover, by the relay that had been
paused first; a replaced active now learns from its own stall.

There was no false takeover in the twelve full-rate runs with this lease on the separate machines, although the host withheld up to
84 CPU-seconds per run; nor in 25 s with 8,000 calls on two cores that also ran two busy loops, without thread priorities. Labs that
other work starved until audio stopped for a second had 3 to 5 in 9 s. On 212 virtual machines with stalls of up to 100 ms, eight groups
had one or two per 20 s, all safe. I did not run the ten minutes of `steady_state.toml`. The heartbeat interval stays at 3 ms, because
an idle relay already uses 11% (standby) to 13% (active) of a core.

**etcd stays on the critical path.** The CAS is the decision, so sending it earlier is only a shorter lease. Forwarding before
it commits would let two standbys use one epoch, which the guard cannot tell apart. Its 3 to 5 ms fit within the 20 ms; an etcd
whose writes take over about 6 ms costs a second packet. The lab's etcd keeps its data in memory.

## A buffer on the standby

Commit `38e6ee0`, removed by the next one. The segment copied every frame for a relay to all three, standbys kept 18 ms, and a new
active replayed them. 4,000 calls, two runs of five takeovers:

| | Worst gap | Lost packets per takeover | Sequence violations per run |
|---|---|---|---|
| **No buffer** | 21.5 to 24.5 ms | 5,700 to 7,000 | 0 |
| Replay from 4 ms after the last heartbeat | 20.8 to 25.5 ms | 350 to 2,200 | 0 |
| Replay from the last heartbeat | 14.2 to 20.9 ms | 0 to 3 | 2,591 and 1,231 |

A standby cannot know which packets the active sent last. So it either repeats some, which breaks P4, or drops some, and then the
worst stream still loses one. Even the margin is only a guess: after a false takeover the previous active has sent all of them.

At 12 M packets/s the copies would triple the traffic to the relays, from about 2.7 to 8 GB/s. In one run each standby used 1.75
cores instead of 0.32, and 40% of the packets were lost, against 0.3% without the copies. The buffer lost.

## Moving the IP, or the MAC too

In `pocatel.toml` one SBC gets no announcement for 3.5 s. Its gap was 3,422 to 3,442 ms at the baseline, and 49 ms in one run with
the MAC adopted; the relay crash in that run cost 44 ms.

Adoption alone cannot be enough: the paused relay gets its MAC back with its first frame after resuming. So a previous active
also passes SBC frames on, except those that queued during its pause. Engine frames take neither path, because the previous
active may have sent later ones. A virtual MAC for the group was not built: every deployment would then depend on MAC moves.

Port security can shut down a switch port that shows a second MAC, which would hit each new active in turn. So adoption is on by
default only behind a guard, where the port is a Linux bridge's. The claim is sent for 25 ms only, so that the MAC does not flap.
It has not been tried on a physical NIC.

## What stops 25 ms

The first packet of each stream in an epoch takes the slow path through a cold leg, and all 240,000 arrive within 20 ms. In the 25 ms
after a takeover, `perf` showed 59 ms of CPU time in the three workers against 48 ms before it, with the busiest at 76% to 96%. The
control thread and the engines spent 25 ms on reconciliation at the same time. So queues build up. Even with no extra work, the slowest
packet is normally 2 to 4 ms later than the median, which leaves about 1 ms.

Three changes aim at this latency, and the machine was too noisy to resolve the gain of any of them: prefetching whole legs for 80 ms
and touching the port's buffers at start-up (`aac3d0f`); allocating the checker's gap records in advance; and confirming one next hop
per batch instead of all at once (`033d9ef`, later than the first table). After the last, in one run and with
four workers, they used 55 ms against 53 ms. Not tried: preparing each stream's fast path on the standby, and starting reconciliation 50 ms later.

## Deferring reconciliation

With shared memory and a cheaper packet path, queues no longer build up. In five takeovers at `4006a81` (shared machine, no other
work, under `perf`), the first packets after had the same median latency as the last ones before, 1.2 to 1.5 ms. Yet the worst gaps
were 22.9 to 25.1 ms. At most 31 of the 240,000 streams exceeded 22.5 ms, and the latency spikes were mostly toward the SBCs.

About 40 streams change their source in any 20 ms of this workload, and their next packet waits for an anchor to commit. The control
thread was comparing inventories at that time. I inferred the connection, and did not trace those packets.

A new active now activates its engines after 26 ms (`ead50e0`). A waiting request, a session to start or a suspected engine does
not wait for that. Activating at once and comparing later was rejected: the relay could then report released quota while the engine
still ran stale sessions. Worst gaps in ms, `five_takeovers.toml`, shared machine, one run each:

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `7ef20b6` | 25.0 | 23.8 | 25.2 | 35.2 | 24.4 |
| With only this change | 23.5 | 22.3 | 23.5 | 22.8 | 24.5 |

The host withheld 6 CPU-seconds during the two runs, which may explain the 35.2. The gain is about 1.5 ms, from a small sample.

On the quiet machine, **all 15 takeovers now stay below 25 ms**. These are three alternating runs of the same scenario, whose faults are
pauses, and include every change between the two commits:

| | Worst of each run, ms | Median of 15 | Above 25 ms |
|---|---|---|---|
| `aeda2c2`, UDP | 37.8 / 25.5 / 26.5 | 24.9 | 6 |
| `e27c6cc`, shared memory | 23.9 / 24.5 / 23.0 | 22.8 | 0 |

**Preparing each stream's fast path on the standby was not built.** `forwarding_benchmark` now times the first packets of an epoch.
They cost 45 ns more on average than later ones (55 to 67 ns on the quiet machine), which is 11 to 16 ms of CPU time in all. Four
workers that are about half idle absorb that within the 20 ms, as the unchanged median shows. It would also have needed a second
copy of the rule for resuming a stream, on which P4 depends.

Two quiet runs of `pocatel_full_rate` have since had a crash with a gap of 44 ms; the second lost hardly more packets than usual (176,000 against 157,000 to 174,000). I suspected a source change or a digit
at the takeover. With 60 of each per minute on 6,000 calls, eight takeovers all stayed within 23.3 ms. The outage is about 15 ms, so one thread on a packet's path that is 5 ms late
would explain it; those two were not traced. The next section has a likelier cause.

## One new call sets the worst gap

Three quiet runs of `pocatel_full_rate` had gaps of 68 and 53 ms across takeovers that lasted 15 ms.

**A wrong guess that found something else.** The standbys logged a silence of 29 to 34 ms about 130 ms after the start, in three runs of three of a scaled scenario. That raised the adaptive timeout,
and takeovers took 33 ms instead of 15 for the rest of the run. In a process with threads, Linux waits for an RCU grace period when it grows the descriptor table: a `dup` at a
boundary took 22 and 40 ms here. The lab's proxy crosses such boundaries when the engines connect. A standby has 57 descriptors and an active 66, so a
relay crosses 64 when the SBCs connect after a takeover, possibly on its control thread. Both programs now grow the table at their start (`50a7efc`). But the outliers remained.

**The cause.** With the limit lowered to 45 ms, the lab printed the streams. In 14 runs there were two, of 55 and 56 ms, one with and one without that change. Each was a single call, acknowledged within 2 ms of the fault.
The relay wrote responses before sessions, to save setup latency, so it could stop between the two. The session then waited for the deferred reconciliation.

| Option | Cost |
|---|---|
| Activate the engines of the log's last entries at once | One or two inventories inside the 20 ms that the deferral protects. Not built |
| Write sessions first (`449613e`) | One more socket write before each response. Chosen |

A smaller scenario with 20,000 calls and 8,000 setups/s hardly reproduces it: one gap of 41 ms in 40 takeovers before the change, and none above 27 ms in 40 after.
In `pocatel_full_rate`, 4 of 34 takeovers had such an outlier before it, and none of 6 since. That is too few to prove the gain.

On an idle machine, alternating, `a543ed5` against `449613e`. Each row can be affected by only one of the two changes.

| Change | Measured | Before | After |
|---|---|---|---|
| Descriptor table | Longest of five takeovers in `interrupted_repins.toml`, ms | 34.5 / 34.4 / 34.2 | 16.0 / 15.5 / 16.3 |
| Sessions first | Setup p50 in 30 s of `steady_state`, ms | 0.27 / 0.29 / 0.28 | 0.31 / 0.31 / 0.33 |
| | Setup p99, ms | 0.74 / 0.83 / 0.77 | 0.81 / 0.80 / 0.87 |

The first gain is the lab proxy's; the relay's own was not measured.

Those 14 runs had up to 105 CPU-seconds of steal time. Apart from the outlier, the relay crash exceeded 25 ms in four (25.1, 25.3, 25.7 and 34.4 ms), and the engine crash exceeded 50 ms in two (52 and 108 ms).
All of these had 14 CPU-seconds or more.

## Switchover at 12 M packets/s

Idle machine, `f515454`, six switchovers: five lost 15 to 33 packets in their 500 ms window and delayed audio by 26 to 31 ms. The
loss outside faults, 3e-6, is 18 packets per window. **The sixth lost 41,225**, with a gap of 67 ms. On the shared machine such
losses showed as `late_or_duplicate`. My explanation: a frame that the previous active passes on is overtaken by its stream's next
packet once the detour takes over 20 ms.

The successor holds about 3 MB per millisecond, and the first touch of a huge page costs about 4 ms on this virtual machine. It
now prefaults its frame pool before it reports ready, which raised its peak memory from about 220 to 251 MiB (265 on the shared machine).
The gain is not established. On the shared machine, six switchovers without it lost 9,000 to 333,000 packets; with it, two lost 16
and 30, and four lost 0.3 to 1.9 million, few of them as `late_or_duplicate`.

## Resynchronization

From a restarted relay's `started` line until the view lists it:

| Calls | Time |
|---|---|
| 1,000 | 173 / 177 / 188 ms, then 41 / 45 / 48 ms |
| 120,000 at 12 M packets/s, idle machine | 401 / 406 / 462 ms |
| 1,200,000 at 0.8 M packets/s, one run | 5.7 s; the gap across a crash was 40 ms |

The small case was all waiting: the peers dialed again only after their retry delay. They now dial as soon as the new process connects
to them (`43110b4`). The large cases are bound by the new relay's control thread; its largest named costs are index insertions (18%) and
page faults (15%). Going by the lab's restart schedule,
ending the old process and reaching `started` take 45 to 90 ms together, and about 220 ms at ten times the peak.

A later profile had no entry above 11%. Passing each snapshot chunk's commands on at once, instead of a window's, gave a mean of 309 ms against 316 over ten restarts each;
also reusing the parser's arena gave 296. Single restarts took 271 to 383 ms, so neither was kept.
