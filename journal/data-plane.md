# Data plane

## Flow table

Slots are allocated first-in first-out, so within minutes all 393,216 have been used. An array indexed by slot would
then be resident in full: 168 MiB of the relay's 256 (calculated). Legs are instead stored densely behind a 4-byte
index per slot. That costs a second dependent load, which is prefetched too. The whole benchmark process peaks at
82 MiB with 120,000 legs, including its queue of 120,000 commands.

A leg first took 512 bytes: 90 MiB, and 820 MiB with 1,200,000 legs. Removing padding made it 448. An odd number of cache
lines should also use the cache sets better, but no gain showed on a busy machine: 51 / 55 / 50 ns per packet in memory
before, 52 / 51 / 75 after.

## Cost per packet

`forwarding_benchmark`: one worker, 240,000 streams on random slots in random order, every output packet checked. The
roofline for a bare forwarder is 12 ns in memory and 69 ns (14.5 M packets/s) on batched loopback UDP.

**All figures come from a busy machine**: 32 vCPUs of an AMD EPYC, at a load average of 30 to 34. They are wall-clock
ns per packet, in three alternating runs. Differences below about 20% are noise. Instructions and simulated branch
mispredictions per packet are from Callgrind, for the frame path with 1,000 legs, and do not depend on load.

| Step | In memory | Segment port | Instructions | Mispredictions |
|---|---|---|---|---|
| First version | 132 / 104 / 119 | 223 / 224 / 184 | | |
| Parsers keep results in registers (packet-parsing.md) | 86 / 67 / 94 | 150 / 133 / 137 | 558 | 1.25 |
| MACs read and written in the frame, not through a struct | 68 / 72 / 68 | 139 / 158 / 132 | 531 | 1.12 |
| Each group partitioned by direction | 74 / 65 / 68 | 152 / 161 / 149 | 540 | 0.64 |

An earlier series gave 172 / 174 / 174 for the second row and 123 / 114 / 119 for the last, on the segment port. So one
worker forwards 6.2 to 8.8 M packets/s under this load, and **the target of 10 M is not shown**. Partitioning halves the
simulated mispredictions, but its gain in time could not be separated from the noise.

Variations on the last row, in memory:

| Variation | Result | Decision |
|---|---|---|
| Groups of 1, so no overlap of cache misses | 466 / 398 / 401 ns | Groups of 32 |
| Groups of 64 | 54 / 62 / 75 ns, and 87 / 70 / 75 in another series | No clear gain |
| No huge pages | 61 / 97 / 70 ns; 120,000 legs install in 61 / 60 / 58 ms instead of 33 / 37 / 36 | Huge pages, for the snapshot |

The wrong guess was that cache misses would dominate the first version. With 1,000 legs it still took 121 ns against
140. The profile showed store-forwarding stalls: header structs written field by field and copied as vectors. The profile
is now flat, so the next gain has to come from the 540 instructions, for example with precomputed output headers.
Smaller receive batches, which would fit the L2 cache, were tried at a load average of 65 and gave no usable result.

The first touch of memory was sometimes far slower on this virtual machine: the same installation took up to 275 ms.
That may also delay the first switchover at peak, which fills the frame pool. It has not been measured.

packet-rate.md continues from here, with figures from a quiet machine.

## Holding received frames

Frames wait for four things: an anchor, ARP, the lease and the role. Holding the finished output would be cheaper, but
every teardown would have to find its frames before it could be acknowledged. So the pool holds received frames, which
are looked up again on release. The exception is a batch whose lease ends between building and sending; a barrier drops
it. Released frames go to the front of one backlog, and new frames join its end until it is empty. Otherwise they would
overtake the held ones, which continuity would then drop as late.

The cluster simulation showed a paused sole active sending its whole stale receive queue on resuming: a timestamp step of
20 ms after 1,395 ms of silence. A worker now discards media that a stall has delayed by more than 300 ms.

## Sharing nothing

A neighbor table shared by the workers needs a safe way to reuse entries. Each worker has its own instead, and worker 0
forwards what it learns. The cost is one ARP request per worker. Probes bypass the command queue, because behind a
snapshot's commands they would wait over 30 ms and make every engine look silent.

## Forwarding without a lease

`is_behind_guard` lets answered probes replace the lease, so calls survive the loss of a standby and etcd together. The
permission counts from when the probe was sent, so replies queued during a pause grant nothing. It is off by default:
after a takeover the previous active may send for up to 100 ms more, and only a guard stops those packets.

An active without permission probes from its own media address. Review showed that such a probe bypasses the guard but
still teaches the engine the epoch, so its reply does not prove that the announcement has crossed the guard. Replies
now say which address the probe came from.
