# The segment's transport

## Problem

The segment must switch 48 M frames/s without privileges, on one machine or several, and leave most of 32 cores to the
relay and the traffic generators. A datagram has a fixed cost of about 6 us, so the design minimizes their number.

## Design

| Decision | Alternative, not built | Reason |
|---|---|---|
| One connected socket per attached queue, all on one UDP port | One socket per thread | Each sender has its own receive buffer, which matters under a small `rmem_max`; a port needs only one address |
| Every datagram header describes its queue | A handshake | Nothing to renegotiate after either side restarts |
| Output buffers per thread | Shared per destination | Sharing gives fewer datagrams, but a preempted lock holder would stall every thread |
| Copy-on-write MAC table and link rules | A reader-writer lock | The packet path reads one version counter |
| Rounds: drain, send, sleep until 0.4 ms have passed | | Measured below |

## Measurements

`segment_benchmark`: 24 hosts send 224-byte frames through a relay port, so each frame crosses the segment twice. Latency
covers both crossings and the hosts' own 0.5 ms rounds. **Every run shared the machine with builds and other labs**, so
core counts are more reliable than loss and tail latency.

| 24 M frames/s, 6 threads, alternating runs | Segment cores | p50 ms | Frames lost of 24 M |
|---|---|---|---|
| Rounds of 0.4 ms (default) | 3.6 / 3.4 / 3.6 | 7.0 / 2.5 / 1.3 | 69,144 / 0 / 0 |
| No sleep between rounds | 3.7 / 3.7 / 4.0 | 12.3 / 1.0 / 0.9 | 71,235 / 0 / 0 |
| Rounds of 1 ms | 3.3 / 3.2 / 3.4 | 17.8 / 1.9 / 2.3 | 1.6 M / 0 / 0 |
| 4 threads, 2 relay queues | 2.9 / 2.9 / 3.2 | 23.7 / 1.4 / 1.8 | 1.3 M / 0 / 0 |
| Datagrams of 8,900 bytes | 3.8 / 6.2 / 6.2 | 568 / 56 / 54 | 16.7 M / 5.5 M / 5.9 M |

The machine was 0, 17 and 62% idle before the three series. I expected the sleep to gain much more than it did (3 to
10%): this benchmark's senders already batch.

| 48 M frames/s | Segment cores | Loss |
|---|---|---|
| 8 threads, before the change in packet-parsing.md | 7.0 / 8.1 (profiled) | 13% / 16% |
| 6 threads | 6.0 / 5.9 | 4% / 2% |
| 8 threads | 6.6 / 6.5 / 7.6 (profiled) | 0 / 0 / 2% |
| 10 threads | 7.4 / 7.2 | 0.3% / 0.05% |
| 8 threads with the transit limit; machine 3, 50 and 58% idle | 3.7 / 6.4 / 6.3 | 55% / 0.3% / 0.3% |

That is 7.4 M frames/s per core, against 10 to 11 M for a bare switch with one output. The largest profile entries are the
kernel's two copies and its page allocation; switching itself costs 22 ns of the 135 ns per frame. Shared memory would
remove the copies but would not work across machines. Loss below 1e-6 over a long run has not been shown: it needs a
machine with no other load. With 160 engine ports and 400,000 frames/s, the segment used 1.0 to 1.4 cores and lost nothing.

With buffers of 212,992 bytes and no privileges, three runs at 50,000 packets/s lost nothing, and three at 500,000 lost
0.07 to 0.3%.

## What I had to change

- **Keepalives.** Silent queues first sent one every 50 ms. A timer wake-up costs about 35 us of CPU in this virtual
  machine (27 idle threads used 2 cores), and a fleet has 1,280 ports. After a segment restart, ports would also have
  returned at different times, which resembles engine failures. The segment now restores its attachments from a file,
  and the interval is 200 ms. Idle CPU for 25 ports fell from 0.14 to 0.02 to 0.05 cores.
- **Large buffers caused misdelivery.** Buffers sized for 20 ms at full rate hold seconds at a low rate. A starved segment
  delivered frames that were 650 ms old, after their call's teardown had been acknowledged. It now drops frames older than
  60 ms by the kernel's receive timestamp. It checks again before each send, because a pause can fall between the two.
