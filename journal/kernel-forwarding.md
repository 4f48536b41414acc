# Forwarding in the kernel

## Problem

On a real interface a worker forwarded 0.19 M packets/s, so the peak of 12 M needed 63 cores. Most of that time was the kernel's, moving
each frame to user space and back. A prototype that forwarded inside the XDP program reached 1.9 to 2.2 M.

## Sharing a leg between kernel and worker

| Option | Assessment |
|---|---|
| Owner, position and pending count in one atomic word; entries published by swapping an index, and reused after a grace period | The first plan. A stream's position is 128 bits (sequence number, timestamp, time of the packet, octet count), and the jitter statistics are more. A worker could read a position with the time of the previous packet. Not built |
| The worker's own table as the map | It cannot take a consistent snapshot either, and ties every layout in `Leg` to BPF. Not built |
| **A copy of each leg under a try-lock** | The kernel never waits: a leg that is not its own sends the frame to the worker. The worker waits only for a CPU that is inside the program. Any plain data can be shared, and no grace period is needed |

Every access of a worker goes through `FlowTable::find_leg`, which takes the leg back, so the rest of the data plane does not know of the kernel.
The same word counts the leg's frames that are queued for the worker; the kernel forwards only at zero.

After the lock is released, a forwarded frame still waits for the end of the NAPI poll. Waiting for that would need an RCU grace period in every
barrier. It lasts microseconds unless the CPU itself is frozen, which is the case that only a guard covers.

`continuity/steady_state.hpp` and `reception_statistics.hpp` compile for both sides. The frame headers are written twice, because the worker's writers use
Boost and the verifier needs its own bounds checks. `KernelForwardingTest` compares the two through loss, reordering, digits, corrupted headers, re-pins,
takeovers and lease lapses: 47,000 packets, 61% of them forwarded by the kernel, with identical bytes, order and drop counts on Linux 6.1 and 7.3.

## Gains

`xdp_benchmark`, in M packets/s per core with softirq time. The old program ran over a bridge and had no flow table; the new one has 120,000 legs, or 40,000
without kernel forwarding. Versions alternated on the AMD guest, which was otherwise idle. The Intel guest was shared.

| Path | AMD EPYC | Intel Xeon |
|---|---|---|
| AF_XDP | 0.28 / 0.29 / 0.28 | 0.32 / 0.32 / 0.32 |
| Ring buffer and TAP device, offered 0.2 M | 0.07 / 0.13 / 0.14, losing the rest | 0.34 |
| Kernel forwarding | 1.89 / 2.11 / 2.17 | 1.76 |

`pocatel_full_rate` with `--network xdp --scale 1` on 32 vCPUs. The lab's own nodes need about 20 cores. None of these first runs passed; [the cause](#stale-packets-at-full-rate) was in the lab.

| Machine and state | Steal | M packets/s | Relay cores | Loss | Result |
|---|---|---|---|---|---|
| Intel, first attempt | Not read | 1.9 | 12.9 | Nearly all | Collapse |
| Intel, after the first two fixes below | 3.1% | 12.06 | 6.7 | 3.1e-6 | Gaps of 53, 30 and 42 ms; 415 stale packets |
| Intel, switch keeps the order of epochs | 2.0% | 11.94 | 6.7 | 0.006 | A stall of 444 ms and a handover; 1,817 stale packets |
| Intel, kernel stops early, ten workers | 15% | 3.7 | 13.0 | 0.36 | Overloaded |
| AMD, the same, three runs | 2.8, 0.2, 0.1% | 4.3, 8.8, 9.4 | 14.8, 11.6, 10.7 | 0.42, 0.15, 0.12 | Overloaded: the generators skipped 11 to 17% |
| Intel, four workers, SBC threads that do not poll | 4.6% | 12.05 | 6.8 | 3.8e-4 | Gaps of 56, 78 and 28 ms; an unplanned takeover, and 1,204 stale packets that began with it |

The overloaded runs also reported packets at two engines, stale packets and, in two, timestamp steps. The lab's network then delayed frames by 0.5 s and more, which
would explain all three, but that was not verified. At `--scale 0.2` on eight cores the scenario passed twice without loss outside the faults, on 1.5 and 1.6 relay cores. Without faults,
scale 0.7 forwarded 8.4 M packets/s on 4.5 cores with a loss of 3.2e-6 and no violation.

Half of the program's time is the cache and TLB miss on the leg: BPF arrays use small pages, and a program that sees one packet at a time cannot prefetch for the next.

## Loading it

The bridge and a system call per frame carry about 0.3 M packets/s. The plan was an XDP switch with circulating frames and a NAPI thread per queue. But
circulating frames keep their cores busy at any load, a veth ring holds only 170 µs of frames at 1.5 M packets/s, and every fault would have needed a second implementation.
So the lab keeps its segment as the switch, and a feeder stands in for the NIC. One write to a TAP device is cloned by a device map into 63 frames, which a second program
fills. The relay's interface is polled inside that call, so nothing overflows, and two timestamps give its softirq time. The frames are then in the CPU's own cache,
which a NIC's are not, so the figures are somewhat optimistic.

## What went wrong at full rate

All on a shared machine, one run each. The first two rows were fixed together.

| Observation | Cause | Change | After |
|---|---|---|---|
| The first run saturated the machine | The feeders took 1.4 µs per packet, with partial batches and a cold ring | Full batches, which also take the returning frames | 8.4 M packets/s with half of the machine free |
| It never recovered: 0.3 M packets/s reached the SBCs until the end | Probably the workers' queues of 330 ms: a stream that a worker returned was already further behind than its window of 16 packets | At most 16,384 queued frames, overload noticed in the kernel, per-CPU drop counters | After a later stall of 444 ms, full rate returned by itself |
| 415 packets of the old epoch arrived after the first of the new | The kernel of a paused active forwarded until the very end of the lease, and the lab's paths differ by milliseconds | Keeping the order of epochs in the switch did not suffice. The kernel now stops 7 ms early unless its worker is running | Not shown: the only later run that was not overloaded had an unplanned takeover |
| A switchover at 2.4 M packets/s lost about 300 packets with two workers | Every frame passed a worker on both relays | The kernel forwards to the successor, and accepts the predecessor's frames | No loss with two workers. With one, the loss rose from 3,000 and 10,000 to 17,000 and 25,000, because one queue now holds what two did |

## Stale packets at full rate

The switch kept the order of epochs only for frames that had reached it. A feeder is a thread, and one that waited for a core still held frames that the old active
had sent in time, while another delivered the successor's. No cable does that. The switch now empties every feeder before it passes on the first frame of an epoch. It
still drops nothing, so a frame that a relay sends later is reported. An overlap shorter than that flush would be hidden; the bridge has no such flush.

The first run with this change alone had 7.8% of steal time and stalls of 1.4 s, and no stale packet. docs/performance.md has the runs that count.
On the AMD guest, steal time rose to 13 to 17% at 4.8 M packets/s, and every run failed on gaps.
