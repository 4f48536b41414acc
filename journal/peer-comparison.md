# Side by side with rtpengine

## Problem

The targets are twice rtpengine's packets/s per core, and five times its unreplicated ng setup rate with our replication
on. The earlier figures for the two came from different clients, and ours from a front end with no network or replication.
docs/peer-comparison.md has the results.

## Making it fair

| Question | Decision |
|---|---|
| Raise the load until packets are lost, or keep a window full? | A window, divided by CPU time. It takes 3 s, and gives rtpengine its best batching. An earlier search for the loss-free rate gave rtpengine 80,000 packets/s, where this gives 68,000 to 71,000; I did not find the cause. Against 80,000 our ratio is 2.4 |
| rtpengine's threads on one core | 1 gave 55,500 packets/s and 3 gave 51,200 (one run each, busy machine), so 1 |
| Does a bridged packet count once or twice for Pomona? | Both are printed |
| Which window for setups? | The first version printed each system's best. That hid that rtpengine is 3.5 times faster with 8 in flight, so three windows are printed |
| The lab's fault proxy carries replication under `up` | `--direct-links` bypasses it |

The first crash runs showed gaps of 227 and 235 ms for Pomona, although the takeover took 17 ms. I first suspected the
client's ARP cache. But a third of all packets were lost: 1,000 bridged calls are 200,000 frames/s, and I had given the
relay one worker, which carries about 170,000 on veth. With three workers the gap is 23 to 30 ms.

## Packets per core

The target held at the first run: 170,000 against 51,000 on a busy machine. A bare AF_XDP loop on veth reaches the same
rate (af-xdp.md), so the port was not changed.

## Setups

The first run gave 11,400/s with 256 in flight, and the control thread was 90% busy. At small windows, `perf` put about
half of its time in waking other threads and processes. Each command crossed eight thread boundaries and waited for two
commits. Each row adds one change; the variants ran alternately on a machine at load 70.

| Variant | 8 in flight | 128 | 1,024 |
|---|---|---|---|
| Before | 1,052 / 1,139 / 1,141 | 9,179 / 8,609 / 9,273 | 19,297 / 19,466 / 19,238 |
| The read before a write does not wait for a commit | 1,246 / 1,249 / 1,297 | 10,381 / 9,750 / 10,665 | 19,715 / 19,808 / 19,923 |
| Replies reach the control thread in batches | 1,243 / 1,234 / 1,358 | 10,422 / 9,350 / 10,720 | 21,313 / 19,986 / 21,083 |

I expected the first change to halve the latency. It gains 13%, because the thread handoffs remain. It is safe because the
write that follows commits; if the command ends without a write, the read is repeated with a commit. The second gains 6%
at saturation and nothing below it. The larger part of the way to 34,000/s was the larger window, an idle machine, and
separate work on the control thread.

Not built: spinning in the ng threads, which would burn cores at ordinary rates; looking the call up while its datagram
passes the control thread, which saves two handoffs; and ending the worker's batch interval for ng traffic, which would
help only a relay that carries no media, as in this benchmark.

## Real-time priority on one saturated core

After the lab began to run relays under `SCHED_RR`, three runs on Linux 6.18 gave 146,000 / 74,000 / 128,000 packets/s per core, and lost
227 / 512 / 512 packets of a window of 512. I first suspected the new limits on a frame's age, but a machine with real-time throttling
turned off lost nothing. The measurement saturates one core with the whole relay, so throttling would stop its heartbeats too. Without
`SCHED_RR`, as rtpengine runs, three runs gave 183,000 to 208,000 and no loss. I did not trace the lost packets.

## The native path

With the socket client on a bridge, Pomona ran in generic XDP mode and carried 2.7 times rtpengine's calls per core. One run each, in forwarded packets/s per core:

| Setup | Pomona | rtpengine |
|---|---|---|
| Receive path steered to the core with RPS | 390,000, generic | 67,000 |
| Both interfaces polled by a NAPI thread on that core, every 200 µs | 713,000, native | 99,000 |
| The lab's feeder, 12,000 calls in real time | 2,115,000, native | Cannot run in the lab |

Polling is fairer to rtpengine too, so it stays. In the second row, Pomona's profile was led by veth copying and freeing the client's socket buffers, which no NIC
driver does. A polled veth also queues only 256 frames, and with that window the client left the core partly idle, so probes and votes weighed too much. The comparison therefore
takes each system with the generator that can fill its core. rtpengine is handed finished socket buffers, and Pomona finished XDP frames.
