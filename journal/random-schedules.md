# Fifty random fault schedules

`pomona-lab generate --seed N`, for N from 1 to 50, at 120,000 calls on the batched segment: 0.4 to 2.4 M packets/s and 408
faults, with each type of incident at least five times. Each schedule had one 8-vCPU virtual machine to itself, with 0 to 16% steal
time. The machines differ in speed by up to a factor of two. No seed, workload or limit was changed.

The generator has no etcd restore and no rolling restart, and does not require a switchover to be lossless. The
[audit](promise-audit.md) covers those.

## All runs

| Round | Code | Scheduling | Passed | Failed seeds (* exit code 3) |
|---|---|---|---|---|
| 1 | Before the fixes | Default | 15 | 2, 3, 4*, 7 to 11, 12*, 13 to 16, 18, 21, 22, 25, 26, 29, 30, 32, 34 to 37, 38*, 39, 40, 42, 45 to 50 |
| 1a | The same; 14 of the failed seeds | `SCHED_RR` | 6 of 14 | 2, 3, 4*, 8, 9, 13, 21, 26 |
| 1b | The same 14 | Nice -10; segment `SCHED_FIFO` | 3 of 14 | 2, 3, 4*, 7, 10*, 11, 12*, 13, 14, 21, 26 |
| 2 | Overdue moves paced; a draft of the checker fixes | `SCHED_RR` | 32 | 2, 3*, 4, 9, 17, 21, 23, 24, 26, 29, 33, 37, 38, 42, 45 to 48 |
| 3 | `23fe961` | Nice -10 | 30 | 3, 4, 5, 9 to 13, 15, 17, 21, 22, 30, 32, 38, 41, 45, 46, 48, 49 |
| 4 | `23fe961` | `SCHED_RR`, 4 ms | 47 | 4, 9, 22 |
| 5 | At most 14,000 calls per 30 ms | `SCHED_RR`, 4 ms | 48 | 5, 12 |
| 6 | `9864f33`: 14,000 legs | `SCHED_RR`, 4 ms | 49 | 45 |
| 7 | `c5657c1` | The lab's own: `SCHED_RR` | 49 | 45 |
| 8 | `c5657c1` | `SCHED_RR`, 4 ms | 50 | |

Rounds 7 and 8 were queued together. Seed 45 is marginal on these machines, so round 8 does not show that it is fixed.

"4 ms" is `kernel.sched_rr_timeslice_ms`; the default is 100. No run lost a call, misdelivered a packet, broke continuity, delivered
an older epoch or overran an engine. The violations were gaps and missed deadlines, and in round 1 also lost digits, and refusals at up
to 30,000 setups/s.

## The scheduler

Round 1 failed with 37 to 53% of the CPU time idle, often without steal time. The guest kernel is booted with an option that packs
threads onto few vCPUs. There the relay's threads, at nice -10, outweighed the segment and the engines, so the segment dropped frames
older than 60 ms and healthy engines missed probes. I expected equal nice values to fix that, but rounds 3 and 4 run the same code.
With the default time slice, a real-time engine can wait behind another thread for longer than its timeout: seeds 46 and 48 of round 2
had re-pins that no fault caused. See also [scheduling.md](scheduling.md).

## The relay: a large re-pin delayed other calls

A stream that starts or changes its source is held until its anchor commits. When 8 of 20 engines failed, that commit waited behind the
re-pin of 30,000 calls, one second later behind their unpinning, and then behind their return. No packet was lost, but calls on healthy
engines had gaps above 100 ms. The fixed scenarios move at most 10,000 calls.

| Limit per 30 ms | Worst gap of an unaffected stream, in ms, for seeds 2, 4, 5, 9, 12 and 22 |
|---|---|
| None (round 1a) | 187, 315, not run, 105, 41, not run |
| 2,048 calls that have waited 300 ms (round 4) | 95, 117, 73, 103, 55, 128 |
| Also 14,000 other calls (round 5) | 78, 27, 118, 65, 115, 28 |
| 3,000 and 14,000 legs (round 6) | 91, 26, 79, 55, 97, 45 |

Each figure is one run, and the first row also has the longer time slice. The work is per leg, so the limit is too. One engine of the
default size, full of bridged calls, still moves in one entry. The cost is 30 ms for each further 14,000 legs, and 0.4 s for 40,000 legs
that waited for capacity. The margin on these machines is small: in rounds 6 and 7, 1 and 24 streams of seed 45 waited up to 119 ms
during the re-pin of one engine's 17,400 legs. Letting other anchors overtake a re-pin's is the complete fix, and was
[built later](repin.md#letting-other-calls-overtake).

## The lab

With `impair` on the active or the segment, every frame is delayed, and each cost a tree node and a buffer. The segment fell behind at
2 M packets/s (seed 21: gaps of 1 to 2 s). Frames with one due time now share a buffer.

The checker reported four kinds of violation that had not happened. Each now has a test, and the change was reviewed independently.

| Seed | Report | What had happened |
|---|---|---|
| 25 | Gap of 1,556 ms, one packet lost | A replaced engine resumed and read its queue before the silent sender's next packet reached the new engine |
| 12 | Recovery 6 s late | A loss, seconds of sender silence and a later delay were joined into one gap |
| 22 | Deadline missed | A fault began just after another's deadline, and its gap was judged by that deadline |
| 8 | A scaled stream lost a packet after the deadline | The call had just been acknowledged, and its session started 5 ms later |

My first fix for seed 25 treated any later session as the replacement. A resumed engine also opens sessions from its stale queue, so
that draft cut healthy streams short in seeds 26, 33, 37 and 42 of round 2.

Unexplained: in round 2, seed 23 lost one packet of one scaled stream, one packet interval after its engine was killed. The engine may
have been stopped in the middle of writing its record. It did not recur.

## On the later code

At `f0c6443`, over shared memory and with the default time slice, **all 50 passed** at the first attempt. Two ran at a time, each on 16
vCPUs of one guest (family 25). None had an unplanned takeover or re-pin, and the worst gap of an unaffected stream was 63 ms.

## Schedules 15 and 26

At `ec2dd68`, on two sets of 16 vCPUs, 48 of the 50 schedules passed.

**Schedule 15** isolates the active 40 ms after an engine's crash, in the middle of the re-pin. Some calls got their new session about 600 ms after the takeover, and the
worst gap was 668 ms. The new active logged no re-pin, so their pins were probably committed and only the sessions were missing. I took it for a
regression, but six further runs of each version show the delay in both. The last three had a limit of 110 ms, to print the late calls.

| Code | Worst gap of that incident, ms |
|---|---|
| `db47a79` | 92, 91, 91, 278, 92, 311 |
| `ec2dd68` | 90, 274, 279, 274, 284, 125 |

Most of the printed sessions started about 200 ms after the takeover, and the worst after 600 ms. Those are TCP's first two retransmission times, so I looked at
window probes and BBR first. Temporary log lines then showed every `Activate` answered within 4 ms: the relay sent them late. It defers them during a re-pin, and each
anchor of a re-pinned stream restarted that delay. Silent and scaled streams ask for their anchors for seconds. The deferral also assumed that nothing waits for
those inventories, which is wrong when the previous active committed pins and did not send their sessions.

A new active that has applied a re-pin in the last 500 ms now activates all engines in its first round, and any other deferral ends after 120 ms. The incident ten times in one run, with
the isolation 36 to 44 ms after the crash (16 vCPUs, shared memory, one run each):

| Code | Worst gaps, ms |
|---|---|
| Before | 91, 90, 271, 310, 93, 378, 205, 92, 235, 95 |
| After | 108, 82, 91, 96, 98, 89, 94, 91, 100, 98 |

`benchmarks/takeover/interrupted_repins.toml` has five of them. On an idle machine, alternating, its worst gap fell from 217 / 131 / 187 ms to 91 / 97 / 100 ms.
My first version of it had the default traffic, and did not show the delay on the old code.

The gain is the first change's. The second is for a setup that commits just before the takeover, and has only a unit test.

**Schedule 26** lost 469 packets in a switchover that its timeout canceled. The printed ones were sent in the last 3 ms of the 500: the successor had become ready just before the timeout, and the
active had begun to pass frames on. That phase now gets at least 200 ms. I did not establish why the successor was slow; prefaulting its frame pool normally takes 130 ms.
The latency of 604 ms that I had blamed on the switchover fits an engine that the same schedule pauses for 573 ms.

Reading that code and testing the fix showed two more faults:

- A worker applied no command while it prefaulted, so a crash of the active at that time would have delayed the takeover by the rest of it. A change of role now ends the prefaulting.
- When both standbys lag, the timeout is 250 ms. It fell back to 60 ms as soon as one caught up, which evicted the other within the same millisecond. The second now has 30 ms more.

## Schedules 51 to 118

63 of these 68 passed, on 16 vCPUs beside a simulation on the other 16.

**Schedule 101 was the lab's fault.** One stream seemed to lose six packets 700 ms after a takeover. I suspected a wrong detachment, and then a port reused too early, since the time fitted a
retry timeout plus the late media. Repeating the incident eight times per run gave two or three reports each, mostly on calls younger than 500 ms. A sender omits a digit at that age, but its fast path sent
audio instead, which the schedule does not have. The checker computes loss times from the schedule, so it placed them in the next talkspurt. The sender now stays silent there.
The remaining reports joined two outages across a silence, because the talkspurt began just before the second fault. Both have tests, and the same three runs now pass.

**Schedules 85, 90, 91 and 116** lost or delayed packets of many streams at once, with no event in any relay's log at that time. In three of them a real-time thread of the lab stalled for 63 to 67 ms,
and the segment drops frames after 60. The fourth had 54 CPU-seconds of steal time. That fits stalls of the host, but they were not traced.

The ten-fold repeat of schedule 15 also lost one packet on each of three streams, 22 s after their calls began. That fits a limit: the band of a silent stream is stopped only after 4 to 8 s within one epoch,
so with a takeover every 2 s it moves on, until the stream's next packet looks like restarted counters. Stopping it sooner would cost two commits per silent stream and takeover, so I left it.

## At `534f465`

Schedules 1 to 50 and those five ran once each, two at a time on 16 vCPUs each. **52 of 55 passed**, including 15, 26 and the five.

| Schedule | Steal time, CPU-seconds | Report | Cause |
|---|---|---|---|
| 25 | 86 | One call lost packets as an unaffected one, although its engine was killed | The checker took a stale session of a resumed engine for the end of the call's pin. Fixed, with a test |
| 39 | 113 | Three new calls had their first audio after 100.4 to 100.9 ms | In a burst of setups; not traced |
| 45 | 51 | 12 gaps over 100 ms, and 18 lost digits | In a burst of setups at 2.3 M packets/s; not traced |

An earlier round at `161e95b`, beside builds and a simulation, was stopped after eight schedules. Schedule 2 failed in it: from its start, before any fault, packets took up to 537 ms or were lost.

## Schedules 201 to 282

Two at a time on 16 vCPUs each. At `61fd7a5`, schedules 39, 45 and 201 to 240 ran once each, and **41 of 42 passed**. Schedule 218 lost packets of 5,837 streams 3 s after its last fault,
when a sender of the lab stalled for 74 ms and the segment dropped old datagrams; no relay logged anything. At `bdd4992`, 218 and 241 to 282 except 281 all passed.

The checker's rule for stale sessions now also requires that the session gets no media that was sent after its start.
