# The relay's threads

Every figure here comes from a 32-core virtual machine that was shared with compilers and other labs, at a load
average of 35 to 60, on the segment port. Read them as comparisons, not as the product's speed.

## Problem

A relay has deadlines of three sizes: a 30 ms lease, a 27 ms engine timeout, and requests that may arrive at 100,000
per second. Requests must not delay the first two. Yet a heartbeat that depends on nothing would keep the lease for a
relay that no longer works.

## Structure

| Thread | Priority | Receives work through |
|---|---|---|
| Heartbeat: coordinator, etcd | SCHED_FIFO | UDP; the log's progress as a shared value that it reads with `try_lock` |
| Control: controller, TCP | nice -10 | Its event loop first, then data plane events, then at most 128 requests per iteration |
| Workers | nice -10 | The data plane's queues |
| HTTP, ng, log | normal | Bounded queues with one wake-up per batch |

Only the heartbeat thread is real-time, because only its work is small and bounded. The log's progress changes with
almost every entry, as it includes the lag. The control thread therefore wakes the heartbeat thread only when
something other than the lag has changed.

## Hung or busy

Each thread stores the time of its last iteration. The heartbeat thread counts how long that value has stood still,
adding at most 10 ms per observation, so a pause of the whole process does not look like a hang. At 150 ms it reports
the relay as stalled, and the coordinator hands over. Going silent instead would take about 20 ms less, but a relay
without a healthier standby would then lose its lease for nothing.

`RelayProcessTest.HungThreadCausesTakeoverAndRelayRejoins` freezes one thread with ptrace. Time until the standby's
metrics showed it serving, three runs:

| Frozen thread | ms |
|---|---|
| Heartbeat | 39, 44, 38 |
| Control | 226, 220, 210 |
| One of two workers | 215, 207, 213 |

The first run gave **984 ms** for the worker. The test froze it just after the previous handover, and the coordinator
limits handovers to one per second so that two relays with bad links do not swap roles continuously. A stalled relay
is now exempt from that limit.

## One heartbeat socket per peer

Datagrams to a host whose ARP entry is unresolved wait in the kernel, charged to the sending socket. I expected one
powered-off peer to fill a shared socket and silence the heartbeats to the live peer. That was wrong: in a network
namespace, with 200 bytes to each destination every 3 ms, none of 1,500 sends to the live destination failed. With two
dead destinations, 1,334 of 1,500 failed, from the 84th on. A group may have five relays, so each peer has its own
sending socket. Tests on loopback cannot show this.

## Allocator

At 2,000 setups/s, `perf` put 16% of the control thread in glibc's malloc and free. Requests are allocated on an HTTP
thread and freed on the control thread, and responses the other way. I preloaded each allocator into a whole lab with
120,000 calls, alternating, three runs each.

| Allocator | 2,000 setups/s: control thread, % of a core | Peak MiB | 50,000 setups/s offered: requests completed, thousands | Peak MiB |
|---|---|---|---|---|
| glibc | 42, 45, 55 | 178 to 180 | 340, 378, 346 | 239 to 250 |
| jemalloc | 43, 35, 47 | 188 to 189 | 518, 509, 492 | 218 to 225 |
| mimalloc | 46, 35, 51 | 191 to 193 | 518, 498, 454 | 214 to 235 |

The request counts cover the 120,000 initial calls and about 4 s of churn, so about 520,000 means keeping up. The first
column alone suggested that the allocator does not matter; at saturation, glibc completed about 60% of the churn and
its backlog cost memory. jemalloc is linked: it was the steadier of the two, for 10 MiB more at the normal rate.
Preloading also changed the load generator's allocator, but the control thread was at 84% to 94% with glibc.

## What the rest of the time is

At 2,000 setups/s nearly every request is its own batch, and 45% of the control thread is in the kernel: 18% sending
and 13% switching tasks. TLS is 10%. At 25 times the rate the thread uses about twice the time, because batches grow.

The transport posts a flush after the first queued message, which cost the control thread one empty iteration per
batch. Removing it (`flushes_automatically`) gave 42, 45 and 55% against 44, 56 and 44%: no gain that this machine
could resolve. It stays because it makes the order of flushes explicit.

With no calls, 3 relays and 20 engines, the active used 25% of a core (worker 11, control 8, heartbeat 5) and a standby
11%, in 27 MiB. That is more than I wanted. It comes from the 3 ms heartbeats and probes: 71% of the heartbeat thread's
time was in the kernel, mostly in waking and sleeping. [setup-path.md](setup-path.md) reduces it.

## TLS on memory buffers

The connections drive OpenSSL through memory buffers instead of Asio's TLS stream, so that a batch is encrypted and
sent in one system call, within the iteration that produced it. The alternative was not measured. The first version
set `SSL_VERIFY_PEER` on both sides, and the server then refused every key with "session id context uninitialized".
The test for a wrong secret passed all the same, which is why it stands beside tests that need a connection.
