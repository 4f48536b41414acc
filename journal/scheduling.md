# Stalls on an idle machine, and the lossy switchover

## Problem

With nothing else running on 32 vCPUs (AMD EPYC, family 26), the audit still failed on gaps of 136 and 452 ms, while a segment
thread waited about 200 ms in a run queue. The kernel is booted with an option that packs threads onto few vCPUs.
[packet-rate.md](packet-rate.md) had dismissed real-time priority, but from a slower machine that had no cores to spare.

## Real-time priority for the lab

Commit `23fe961`, segment transport, one run each; the second column's runs lasted 10 s instead of 20.

| | Default scheduler | `SCHED_RR` |
|---|---|---|
| `bridged_full_rate`: loss; p99.9 latency | 1.2%; 92 ms; failed | 4.3e-6; 3.9 ms |
| `setup_rate`: refused; p99 | 21,957; 278 ms; failed | 0; 6.2 ms |
| `fleet`, full length: engine crash; false re-pins | 113 ms; 0; failed on two gaps | 102 ms; 11 |

With five engines per core, real-time threads cannot preempt each other, and healthy engines miss their probes. So the lab uses
`SCHED_RR` only with at least 8 cores and one per three engines. The relay's own default is unchanged, because a saturated
real-time worker can starve its host.

Those single runs overstate the gain, because this machine's speed drifts. Fifteen minutes later, under `SCHED_RR`,
`bridged_full_rate` passed three times, but `setup_rate` had a p99 of 16 to 276 ms. Four alternating pairs of a 9 s copy of
`pocatel_full_rate` at `c5657c1` show no gain at that load, and a cost:

| | Default scheduler | `SCHED_RR` |
|---|---|---|
| Relay pause and crash, eight gaps | 22.6 to 25.0 ms | 22.9 to 24.8 ms |
| Engine crash | 43 / 42 / 53 / 49 ms | 58 / 49 / 44 / 43 ms |
| Latency p99.9 | 3.7 to 3.9 ms | 3.7 to 4.7 ms |
| Active relay, cores | 2.55 / 2.54 / 2.84 / 2.81 | 2.88 / 3.24 / 2.70 / 2.93 |

It stays, for the rare waits of 200 ms, which break a promise; [random-schedules.md](random-schedules.md) has more on them.

## The switchover

Real-time priority did not help switchovers at 12 M packets/s: 13 of 20, with and without it, had gaps of 50 to 136 ms, and lost up to
1.5 million packets. My guesses were the 100 ms time slice and the 100 ms for which a replaced active discards its queue; the earlier one
had been page faults. A plot of each thread's samples per 10 ms showed the four segment threads that serve the relays running one at a
time, for 100 ms each. All four met the new epoch together, and each in turn locked the others and drained every input alone, although the
first had already changed the epoch.

With the later ones returning at once, ten switchovers of ten lost no packet, and delayed audio by 11 to 24 ms. The fault was in the
lab's switch, not in the relay. Takeovers pass through the same code; its share of their gap was not measured.

That was half of it. On a slower host (family 25), [an audit](promise-audit.md) lost up to 1.3 million packets again. The same plot showed one segment thread running
alone for 70 ms. It drains the previous epoch's frames until each input is empty, and an active that passes frames on never lets that happen. It now stops at
the frames that arrived after it began. The plot also showed the previous active's workers saturated, by cache misses in the duplicate check of each passed-on frame.

Two alternating runs of four switchovers each, with 20 digits per minute and stream, on the shared machine:

| Variant | Worst gaps, ms | Switchovers that lost over 100,000 packets |
|---|---|---|
| Before | 114, 108, 15, 10; 19, 161, 12, 12 | 3 |
| The relay prefetches, and checks only the hot line | 111, 17, 30, 17; 60, 13, 14, 13 | 2 |
| The segment's drain is bounded | 17, 17, 13, 14; 13, 15, 15, 13 | 0 |
| **Both** | 17, 13, 14, 14; 15, 14, 14, 16 | 0 |

The others lost 16 to 31 packets in their 500 ms, as does any 500 ms without a fault. The prefetch does not change the gap; it stays because it
cut that check from 173 profile samples to 69.

## Replacing the 4 ms time slice

A machine-wide `SCHED_RR` slice of 4 ms had given the best results in [random-schedules.md](random-schedules.md), but the lab
must not change that setting. I tried what a process can do by itself, on 8 vCPUs of a shared machine (family 26, no steal time),
over UDP. The load nearly saturates them: 4.3 M packets/s and 10,000 setups/s on 6.9 to 7.8 cores, for 4.5 s with an engine
crash and a pause of the active. The first three variants alternated with each other, and then the last two.

| Real-time priorities (others: 1; heartbeat: 10) | Passed | False re-pins | Engine gap, ms | Relay gap, ms | Engines' run-queue time, s/s |
|---|---|---|---|---|---|
| As before | 2 of 3 | 10 / 0 / 0 | 102 / 59 / 74 | 23 / 23 / 22 | 1.1 (two runs) |
| As before, with `sched_yield` from a `SIGPROF` timer on every 4 ms tick | 1 of 3 | 3 / 2 / 0 | 88 / 54 / 50 | 26 / 23 / 24 | 0.9 to 1.1 (two runs) |
| Media threads 2, fault proxy 3 (`e233b0c`) | 0 of 3 | 3 / 6 / 4 | 194 / 234 / 255 | 32 / 113 / 24 | 0.24 (one run) |
| Media threads and the relays' control threads 2, fault proxy 3 | 3 of 3 | 0 | 46 / 100 / 48 | 22 / 41 / 24 | 0.14 to 0.28 (two runs) |
| **Fault proxy 3** | 3 of 3 | 0 | 51 / 57 / 115 | 26 / 23 / 44 | 0.6 to 1.9 (two runs) |

I expected "media first" to win. It was the worst, because audio waits for the control threads during a re-pin. Raising those too
moves the wait to etcd, which a takeover needs, and to setups (median 1.3 to 9.2 ms instead of 1.0 to 2.1). The fault proxy carries
the heartbeats, yet it had the same priority as everything else. Raising it is the only change that stayed. Three runs do not prove
that it helps.

The slice matters less than I thought. The kernel moves a waiting real-time thread to any CPU that becomes free, so a thread waits
long only while all CPUs are busy. Beside three endless `SCHED_RR` loops on the 8 vCPUs, a lab of 3.4 cores had a maximum
latency of 17 ms as before, 19 ms with media first, and 42 ms with the yields (one run each). The remedy for a saturated lab is a cheaper lab: see
[shared-memory.md](shared-memory.md). The variants were not compared on 32 vCPUs. `sched_setattr` slices, which apply only to the
default policy, were not tried.

## Stalls without steal time

`segment_benchmark` had a p99.9 latency near 40 ms in eight of nine runs, on both transports, with almost no steal time. In a trace of
a tenth (98 ms), kernel worker threads that were unpinning user pages each held a CPU for 45 to 204 ms. They were probably
freeing the AF_XDP memory of another lab. This kernel is booted with `preempt=none`, so no priority helps. That does not explain the 40 ms, which
recurred in most of 16 later runs. A trace of one showed no such workers, but halted vCPUs without any event for up to 16 ms, followed by
backlogs. The lab itself does not have this tail on the quiet machine.

## Gaps in ten minutes of steady state

Two of three runs at `1e88cfb` each lost about 500,000 packets, and had gaps of up to 192 ms. Their logs were not kept. No packet took
longer than 84 ms, no setup longer than 23 ms, and nothing failed over. A stalled worker delivers its queue late, so that points to the segment,
which drops old frames.

Stopping one thread for 70 ms with `ptrace`, at 12 M packets/s, one run each:

| Thread | Worst gap, ms | Longest latency, ms | False re-pins |
|---|---|---|---|
| A worker of the active | 74 | 75 | 0 |
| The busiest of the segment | 106, and 7,117 gaps above 100 | 63 | 7 |

The second row has the same signature, except for the re-pins, which a thread that serves no engine might not cause.

I next suspected the guest's kernel, which compacts memory and evicts cold pages in the background. So I traced a run with `bpftrace`: uninterruptible
waits, run-queue waits, and intervals in which a busy vCPU took no timer interrupt. The trace ended early, after 21 s, but it holds one event. At least four vCPUs
took no interrupt for 50 to 76 ms, and resumed within 5 ms of each other, amid 1.3 s of shorter stalls. No thread was blocked in the guest
for more than 9 ms. The segment then dropped 1,831 datagrams for their age and 6,590 for full rings, its only drops in the first minute.
So that event was the host's. The two failed runs fit it, but were not traced.

`SIGSTOP` for 70 ms shows why a partial stall is worse than a whole one:

| Stopped | Worst gap, ms | Loss in 6 s | Verdict |
|---|---|---|---|
| Every process, two runs | 94; 94 | 1.7e-4; 2.1e-4 | Passed |
| The segment | 102 | 3.9e-3 | 441 gaps |

Stopped senders skip their packets. Running ones fill a ring in about 46 ms, and the segment drops what is 60 ms old. That limit keeps P2 under the drain
interval, so I left it. A relay cannot hide a switch that stands still; such runs need a host that does not withhold CPUs.

The next six runs all passed, three at `b9dee9c` and three at `0e4b92a`:

| Steal time, CPU-seconds | Worst gap, ms | Latency p99.9, ms | Setup p99, ms | Active after 3 and 10 minutes, MiB |
|---|---|---|---|---|
| 144 | 40 | 6.3 | 1.10 | 207.3, 207.1 |
| 38 | 24 | 3.4 | 0.84 | 206.8, 206.5 |
| 24 | 35 | 3.2 | 0.80 | 207.1, 206.8 |
| 104 | 30 | 6.8 | 1.09 | 209.2, 208.6 |
| 17 | 16 | 3.4 | 0.81 | 208.0, 207.6 |
| 49 | 75 | 3.7 | 0.87 | 207.4, 206.8 |

Three later runs at `161e95b` met a much busier host. In two, the lab reported that it could not generate the load (exit status 3). None had a false takeover or re-pin.

| Steal time, CPU-seconds | Verdict | Worst gap, ms | Latency p99.9, ms | Setup p99, ms | Active's peak, MiB |
|---|---|---|---|---|---|
| 4,812 | 2.4 M gaps; a lab thread stalled for 348 ms | 467 | 168 | 85 | 281 |
| 4 | Passed | 14 | 3.1 | 0.73 | 210 |
| 529 | 11,320 gaps; a lab thread stalled for 131 ms | 223 | 55 | 28 | 263 |

The active's resident set stayed high after the stalls. That is probably the rings and the frame pool, whose pages a backlog touches; I did not check.

## A starved worker

Seed 802 of the [audit](promise-audit.md) and one run of schedule 2 had latencies above 500 ms, although no thread waited more than 127 ms for a CPU. I suspected an overload that sustains
itself, through anchors for all the late streams. So a real-time task took part of each 20 ms from the only worker, for 1 s. The load was 2.4 M packets/s, which takes half of its time. One run each:

| Taken from the worker | Worst gap, ms | Longest latency, ms | Delivered meanwhile, M packets/s | Normal again after |
|---|---|---|---|---|
| 50% | 23 | 38 | 2.4 | At once |
| 85% | 1,209 | 503 | 1.2, falling to 0.2 | 200 ms |

The overload does not sustain itself. But the second row has the signature of those failures, and delivery falls far below the worker's remaining capacity. The likely reason is that the queue grows beyond
300 ms, after which the worker drops engine audio as stale. Dropping early would keep the queue short and spread the loss over all streams. It needs each frame's queueing time, which ports do not report,
and it would still lose half the packets.

I built that twice, and removed both. The task now takes its share of random periods of 4 to 12 ms, for 2 s. Each cell has one or two runs, as M packets/s delivered and the worst gap in ms:

| Variant | 85% taken | 92% taken |
|---|---|---|
| A full ring drops new datagrams (kept) | 0.90, 434; 1.01, 453 | 0.22, 1,892; 0.33, 1,617 |
| The worker discards batches older than 200 ms (`ec61d0d`) | 1.24, 315; 1.12, 444; it never discarded | 0.01, 1,986 |
| The same at 100 ms | 0.23, 1,291; 0.70, 860 | 0.00, 2,013 |
| The ring skips datagrams older than 150 ms, unread (`0a046e3`) | 0.99, 419 | 0.43, 780 |
| The same at 50 ms | 0.92, 357 | 0.44, 1,094; 0.29, 1,421 |

I had assumed that discarding is much cheaper than forwarding. But most of a frame's cost is fetching it, so a starved worker spent all its time on frames that it then dropped.
The ring's own drop costs it nothing. Skipping unread datagrams helps only below about a tenth of a core, where over 80% of the packets are lost anyway, and it would
lose the late packets of an ordinary stall. AF_XDP has no such long queue: its 16,384 frames last 300 ms only below 55,000 packets/s.

The experiment did show that `PomonaPacketLoss` ignored these drops. It now counts them.
