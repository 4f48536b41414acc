# The cost of a packet with 240,000 legs

**Problem.** 120,000 direct calls cost the active 6.6 cores, twice as much per packet as calls on engines, and their switchover lost packets. 120,000 two-leg calls on
engines, 24 M packets/s, failed without any fault.

All figures are for the segment transport, on one guest with 32 vCPUs (AMD EPYC, family 25) that also runs the lab. Cores are from `schedstat` over 2 s, and profiles from `perf` on a
timer. **Each figure is from one run** of 6 to 15 s, with less than 1% of steal time unless stated. [performance.md](../docs/performance.md) has the alternating runs.
Small changes were switched on and off within one run, in windows of 0.6 s, because two runs of one build differ by 5%.

## Where the time goes

Cores, with 2,000 HTTP setups/s and journals on tmpfs. "After" includes the end of the control thread's polling, which is not part of this work.

| | Direct, before | After | On engines, before | After |
|---|---|---|---|---|
| The active's workers | 5.2 | 2.6 | 3.8 | 3.7 to 4.0 |
| Its other threads | 1.5 | 1.4 | 1.4 | 1.4 |
| Two standbys, two witnesses | 4.9 | 3.7 | 4.2 | 4.2 |
| Lab: borders' media | 4.0 | 3.2 | 4.3 | 3.8 |
| Lab: borders' signaling | 2.0 | 0.4 | 2.5 | 0.5 |
| Lab: engines | 0.9 | 0.3 | 6.1 | 5.9 |
| Lab: segment | 3.2 | 3.0 | 6.6 | 6.7 |
| All | 21.7 | 14.7 | 29.0 | About 27 |
| The active's workers wait for a CPU | 0.4 | 0.3 | 1.9 | 0.8 |
| Verdict | Failed | Passed | Load not generated | Passed |

Two thirds of the load on engines are the lab's. The last column combines three runs. The "before" column is from a saturated machine, whose long queues made the batches larger and so each packet cheaper.

| Worst gap, ms; packets lost in a switchover | Before | After |
|---|---|---|
| Direct: switchover | 76; 125,644 | 19; 0 |
| Direct: crash, established streams | 57 | 23 |
| Direct, ng calls and a disk: switchover; crash | | 21 and 0; 29 |
| On engines: switchover | | 35; 2, the rate without a fault |
| On engines: relay crash, established streams | | 26 |
| On engines: engine crash, three runs | | 44 / 56 / 55 |

In some crashes the worst gap was 62 ms. That fits the [45 ms hold](local-anchors.md) of legs that had just been created; I did not trace such a stream.

## The limit

A direct packet needs its frame read from one ring and written to another, and two cache lines of two legs.

| Part | ns | Counted from |
|---|---|---|
| The transport and one cache line | 55 | The bare forwarder of [worker-cost.md](worker-cost.md), on an idle machine |
| The second line | 17 | Prefetched random accesses to 107 MB |
| Checks, statistics and headers | 30 | The worker less the bare forwarder, in memory |
| A position report per five packets | 15 | 56 bytes of SipHash, and four lines |

That is 117 ns, or **1.4 cores** at 12 M packets/s. The workers took 430 ns, and now take 215: 80 in the forwarder, half of it TLB and cache misses, 40 in the rings, 25 in the
reports, 17 in parsing, and most of the rest in 15,000 wake-ups per second.

## Both legs on one worker

Consecutive slots belong to different workers, so each packet was copied into a queue, and parsed and looked up again.

| Option | Decision |
|---|---|
| Steer pairs of buckets to one worker | It changes the position exchange, the kernel's steering and operators' NIC rules. Calls with one leg would also break up the aligned pairs |
| Let the receiving worker own the peer's outbound stream | A `Stream` would change its owner whenever a call moves to or from an engine |
| A cheaper queue | Estimated at 280 ns: the copy and the transfer between cores remain |
| **Give the second leg a slot in the first one's bucket** | Chosen. It works for any worker count, and nothing on the wire changes |

The allocator used to move the slots before a claimed one to the end of its order. At 63 per call, the front would have reached quarantined slots within a second. They now stay at the front.
A pair is released together, so the search usually ends at the next slot. The queue remains for RTCP, for calls from before feature level 2, and for a search that fails.

The worker notes each packet for its peer leg, and handles those after the group's tunnel frames, which may be earlier packets of the same streams. A steady packet is sent from the received frame.
Any other is wrapped in a tunnel frame on the stack, so holding and the switchover need no second implementation. With an index that is dense per worker, the workers went from 5.2 to 2.9 cores.

**That also explained the switchover.** The audio waits about 13 ms: for the final reports, the flight time and the vote. The successor's workers had a third of their time left to catch up, and put each held frame
into the pool twice, once per leg. The pool overflowed. The protocol was not the cause, and is unchanged. Resuming before the final report would shorten the wait, but
[loses a packet](stream-positions.md#wrong-guesses) of each stream that is reordered just then.

On engines the same 13 ms are 80 MB. With the pool of 64 MiB a switchover lost 16,305 packets, and with 128 MiB 2. That costs the successor 64 MiB, and its preparation 25 ms more, during which the audio flows.

## Prefetches that are dropped

After a takeover, each stream's first packet reads its whole leg, which was prefetched. The profile still had four cache misses in series per packet. A loop over 240,000 random objects of 13 lines, with dependent accesses:

| Prefetch | ns per object |
|---|---|
| None | 1,195 |
| Eight objects in a burst, one burst ahead | 689 |
| The same, twice | 497 |
| Ordinary loads in a burst | 254 |
| **One object, two to four ahead of each that is processed** | **155** |

For two lines per object, the burst is best: 25 ns against 30 to 40. So the processor seems to drop prefetches once its 24 miss buffers are busy. The forwarder now finds legs in bursts, reads the hot line three packets ahead, and
prefetches the rest of that one leg if the packet will need it. At 24 M packets/s, the longest latency after a takeover fell from 29 to 9 ms, in runs between which the standbys also stopped polling.

I first left out the second prefetch of the hot line, which [worker-cost.md](worker-cost.md) had found. That cost about 0.15 cores at 24 M packets/s.

## The lab

| Change | Gain |
|---|---|
| The borders' signaling threads do not poll under heavy media | 1.6 to 2.0 cores. The gaps of 103 ms without a fault did not return. They fit a pinned worker that waits one `SCHED_RR` slice behind a polling thread |
| A border reads one line of a leg per packet, not two or three | 0.8 cores at 12 M packets/s |
| Idle engines wake every 5 ms | 0.55 cores |
| The segment writes datagrams to the rings in parts of 4 KiB | 7.9 to 6.6 cores at 48 M frames/s. With parts of 1.5 KiB, 7.4 |

| Without gain, or rejected | Result |
|---|---|
| Leg records on huge pages, by `MADV_COLLAPSE` (`7cbc5092`, removed by `ddcc7f8c`) | About 1 core less. But engines stalled for 40 to 90 ms just after they had allocated records, and no longer did without it. The call waits for a kernel worker on every CPU, which real-time threads delay |
| Segment threads pinned; engines pinned (10% of steal time) | 1.6 and 0.9 cores less, so migration is a fifth of their cost. But the only free CPUs are those of the standbys' workers, which a takeover needs |
| `prefetchw` of the segment's output buffers; a shorter prefetch of its input; rounds of 0.8 ms (the same run) | Within the noise of 0.3 cores |
| An engine's session table: paced prefetches; two of them; a pass of lookups | 0.1 cores; none; 0.3 more. The entry is often in the line after the prefetched one |

## What stands in the way

| Target | Measurement | Next step |
|---|---|---|
| 3.3 cores for direct calls: **missed**, with 4.0 | The threads other than the workers take 1.4 cores for 2,000 HTTP setups/s, and 1.9 with ng and a disk. Half of the control thread's 0.9 is in the kernel, with wake-ups first | Fewer wake-ups per commit |
| | The forwarder waits about 25 ns per packet for the TLB and the cache. 30,000 legs of 832 bytes are 6,100 small pages, and huge ones gain only 15% in this guest | The hot lines in an array of their own, which takes `SteadyState` out of `Stream` |
| 50 ms for an engine's crash at 24 M packets/s: **missed** in two of three runs | The engine is down after 23 to 27 ms, and the last pin commits 12 to 20 ms later. The machine is 85% busy | See [where-the-time-goes.md](where-the-time-goes.md) |
