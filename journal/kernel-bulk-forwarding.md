# The full load of direct calls on the kernel path

## Problem

120,000 direct calls, 12 M packets/s, had never passed on XDP. Release 0.3.0 lost 60% of the packets, with gaps of 11 to 18 s. The lab shares the 32 vCPUs, so the first question was who uses them.

All runs here are on a guest with 32 AMD EPYC vCPUs and Linux 7.3, with native XDP on veth. Cores come from `perf record -a`. Each lab figure is one run, with the profiler running; docs/performance.md has the repeated ones.

## Where the time went

| Cores | Before, at **half** the load, over HTTP | After, at the **full** load, over ng and on a disk |
|---|---|---|
| The active: its XDP programs | 2.7 | 3.1 |
| The active: the driver and the redirect | about 0.8 | about 1.6 |
| The workers of the active; of both standbys | 2.7 for all three | 2.3; 2.8 |
| Control threads of three relays | 2.7, mostly polling | 2.1 |
| Witnesses' logs, journals, ng and heartbeats | 1.3 | 2.5 |
| Lab: the feeders, which stand in for the NICs | 6.7 | 5.9 |
| Lab: the SBCs | 2.2 | 3.9 |
| Lab: the switch | 1.6 | 3.1 |
| Idle | 9.8 | 3.6 |

So the full load would have needed about 38 cores, 21 of them for the lab. The machines were busy, and each had to get less to do.

**The limit.** A direct packet needs two legs, which are 256 bytes of a table of 30 MB, so they come from memory. With the misses of 16 packets overlapped that is about 40 ns. Two checksums and the rewriting are about 500 instructions, or 80 ns,
and a driver needs about 60 ns. That is 180 ns, or **2.2 cores**. Reporting 240,000 positions ten times per second at 100 ns each adds 0.25, and 6,000 ng commands per second about 0.3. The limit is so **2.7 cores**, and the active uses about three times that.

## The XDP program

77% of its samples were on two loads: the leg, and its peer. BPF has no prefetch instruction, its arrays have small pages, and a program sees one packet at a time.

| Option | Assessment |
|---|---|
| Huge pages | Every map that user space can map comes from `vmalloc` without them. Not possible |
| Predict the next packets from the order of the previous ptime | It would work only in the lab, whose senders have no jitter. Not built |
| **Let the kernel's device map collect the frames** | A first program records the slot and redirects the frame to its own interface. The map's program runs on up to 16 frames in a row, and loads all their legs before the first |

`xdp_benchmark --legs 240000 --packets-per-s 700000 --duration-s 1`, three alternating runs on an idle machine. The figures are the median softirq time per packet in ns, with the driver. One thread feeds all legs, in random order.

| Change | Direct (`--direct --adjacent-slots`) | To and from an engine |
|---|---|---|
| One frame at a time, with a hint for the peer's slot | 412 / 400 / 392 | 376 / 342 / 338 |
| In bulk | 301 / 275 / 282 | 417 / 270 / 277 |
| And: one clock reading per bulk, checksums from values, and one steering bucket per page | 323 / 270 / 256 | 278 / 244 / 253 |

The last three were not timed separately. A direct packet now costs what any other does, and the table of hints is gone. I had expected 200 ns from the bulk alone, but the redirect and the second program cost about 70.
A physical NIC also maps each redirected frame for DMA again, which I could not measure. Without `iommu=pt` that may outweigh the gain.

The order of the pages flatters the lab: a feeder thread has 4 of the 64 buckets, while a NIC's hash spreads all of them over every core. In the lab the program went from 3.15 to 2.7 cores with it. The benchmark has no such advantage.

Admission multiplies the program's time by 1.5 instead of 1.25. The untimed part is now 75% of the program, and the timed part includes a clock reading.

## The lab

| Observation | Change | Result |
|---|---|---|
| A feeder allocated, cleared and freed a page for each frame: 3 cores at half the load | A buffer that comes back from the relay carries the next frame. 15 buffers serve 144 frames | 0.6 cores at the full load |
| A direct packet came back on another feeder thread, through a ring with a lock and a wake-up | Both legs of a call have [one steering bucket](direct-calls.md) | With the previous row, the full load ran for the first time, at 99% of the machine |
| One frame from a worker sent the rest of a batch through that ring, to keep the order | Each returned frame records how many ring frames precede it | Not timed separately |
| Frames for the successor also changed threads: 4 cores in that lock during a switchover | They are steered by their destination port | 2 cores, which are the successor's own rings |
| A switchover still never ended. 48 real-time feeder threads took 25 cores | One thread serves a queue of all three relays, and polls | **A shortened scenario passed,** although [the whole one does not](speed-comparison.md#the-full-load-on-xdp). 16,000 context switches per second instead of 73,000 |
| At half the load, with 16 idle cores, two switchovers took 0.5 and 1 s | A saturated feeder sleeps for 50 µs per cycle | 25 ms |

The last row misled me twice. I blamed the disk, and flushed it before the next run, which changed nothing. The likely cause: the voters' syncs need a kernel worker that is bound to one CPU, and a real-time thread that never sleeps keeps it
from running for up to 1 s. The switchover waits for that sync, and keeps the feeders saturated until it ends. I did not trace the kernel worker itself.

What failed:

- **Yielding** in the feeders. It helps only a thread of the same priority on the same CPU.
- **A lower priority** for the feeders. A preempted feeder was not moved to an idle CPU, they waited for 10 cores' worth of time, and the run collapsed without any fault.
- **`BPF_PROG_TEST_RUN`** as the feeder was not built. Each call sets up a page pool, so it would have to run for good and keep its cores busy at any load.
- Starting `perf` during a run stalls the guest for 200 ms. I first took those gaps for the product's.

[Misdelivery in overloaded runs](bugs/stalled-feeder-misdelivers.md) was the feeder's too.

## The faults

From the checker's gap records at half the load, where the lab has CPU time to spare. There are 121,000 streams.

| Fault | Limit | Half of the streams | All but 0.1% | The last | Why they were last |
|---|---|---|---|---|---|
| The active crashes | 20 ms: one lost packet | Under 20 ms | Under 30 ms | 63 ms | Two streams of a new call, for its [local anchor](local-anchors.md). About 20 others lost two packets, 44 ms: their gaps begin before the crash, so the first was probably waiting for a commit |
| A switchover | No loss | Under 20 ms | Under 40 ms | 51 ms | They needed a worker, and waited behind its backlog. 40,000 streams lost one packet |

Two changes concern the switchover, and were not timed separately. The kernel passes frames on while the workers report the final positions; it had put them in those workers' queues. And a worker no longer sleeps 0.5 ms per poll for the kernel's
transmissions while it replays old frames.

## What stands in the way

- **A switchover without loss.** No relay forwards for about 25 ms: some 15 for the final positions, 3 for frames in flight, and the rest for the commit and the voters' sync. The successor's workers hold those frames, and send 0.7 M per second each, while
  the kernel gets 1.5 M per worker. Once a stream's next packet arrives, the kernel either overtakes the held ones or adds to the backlog. Even sending each leg's frames together would take 190 ms at 30,000 legs per worker, so it overtakes.
  No loss needs a stop of under 7 ms, or the documented worker per 12,000 legs, which is 20 per relay and does not fit on this machine.
- **6 cores.** About two thirds of the active's workers' time is the position reports. Each takes a leg from the kernel and gives it back, 2.4 M times per second. A third of the XDP program still waits for memory, and the rest is 850 instructions without a hot spot.
  Every figure also grows by about half when all vCPUs are busy.
- **A stall of 200 ms at the full load is not always survived.** Every stream is then beyond its reported position and needs a commit, so all frames go to the workers, and a frame on that path costs the lab about twice as much. With 3 idle cores, that kept the machine saturated
  until the end of three runs. At half the load the group was normal again after about 1 s in one run, and not within the last second of another.
