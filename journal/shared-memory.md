# Shared memory between ports and the segment

**Problem.** At 12 M packets/s the lab used 17 to 20 of 32 cores, and `bridged_full_rate` carried 21 to 22 of its 24 M packets/s.
Profiles put 58% of a worker's time and 76% of the segment's in the kernel ([packet-rate.md](packet-rate.md)). Without root,
`net.core.rmem_max` also limited the demo to 2,000 calls, and it failed six of eight runs on a busy machine.

The *quiet* machine has 32 AMD EPYC vCPUs of family 25; its host still took up to 80 CPU-seconds of steal time per run. The *shared*
one has 32 of family 26. Unless stated, runs are copies of `steady_state` (12 M) and `bridged_full_rate` (24 M) of 5 to 10 s.

## Design

| Decision | Alternative, not built | Reason |
|---|---|---|
| The same datagrams, through another channel | A ring of single frames | The switch, the guard, the faults and the transit limit need no change |
| Descriptors in a ring; data in the lowest free chunk | One circular buffer | It would cycle through all 32 MiB: 256 MiB resident for four workers |
| A port maps 2 MiB per direction and reaches the rest with `pread` and `pwrite` | Mapping everything | One stall would raise the relay's resident set for good. That memory is still used, as a socket's buffer was, but it is not returned while the port lives |
| One ring for all of the segment's threads; one compare-and-swap publishes | A ring per thread; a lock | An announcement must stay ordered with other threads' frames, and a stopped writer must hold nothing |
| The allocator's state is private, and rebuilt from the descriptors | Shared free lists | A writer can be killed at any instruction |
| Separate indexes for "taken" and "released" | One | A restarted segment would repeat the batch that it was forwarding |
| The segment opens the port's `memfd` through `/proc` | `SCM_RIGHTS` | A restarted segment reattaches all ports at once from its file. Ports that return one by one resemble engine failures |
| A UDP datagram wakes a reader that asked for it | A futex or an `eventfd` | The sockets and the `epoll` set exist already, and neither side learns of the other's exit |

## The first version gained nothing

I believed that the kernel was the cost. On the shared machine, 24 M packets/s took 24.9 cores over UDP and 25.6 over the first rings,
and the workers went from 4.5 to 5.5 (one run each; the second had 6 CPU-seconds of steal time). Much of what the profile had charged to the
kernel's copies was the transfer of cache lines between cores. So I timed that alone: two pinned threads, 16 KiB batches of 228-byte
frames, seven pairs of vCPUs, one run each. The ranges leave out one pair that was at times much faster, probably sharing a cache.

| Writer | ns per frame | Reader, after `memcpy` | ns per frame |
|---|---|---|---|
| Frames built in place ("zero copy") | 51 to 56 | Follows the size prefixes | 35 to 38 |
| The same with `prefetchw` | 42 to 49 | Prefetches the batch first | 16 to 18 |
| A loop of 16-byte stores | 47 to 51 | | |
| `memcpy` of the batch | 11 to 20 | | |
| Non-temporal stores | 11 to 23 | | |

GCC 12 had compiled `std::ranges::copy` to the loop. Zero copy, which I had planned as the next step, is the slowest of all.
With `memcpy` and the prefetch, the same load took 22.0 and 19.7 cores.

## Each change on the quiet machine

Three alternating runs per pair of columns.

| Rings with `memcpy` | UDP (`a1bf527`) | Shared memory (`ccfc01a`) |
|---|---|---|
| 12 M: all nodes, cores | 18.4 / 20.0 / 17.3 | 15.0 / 15.1 / 13.0 |
| Segment | 5.7 / 5.8 / 5.4 | 3.7 / 3.7 / 3.2 |
| Active relay | 4.0 / 4.1 / 3.8 | 3.5 / 3.5 / 3.1 |
| Its peak memory, MiB | 202 / 204 / 201 | 218 / 218 / 211 |
| p99.9 latency, ms (steal time, CPU-s) | 6.3 (4) / 12.6 (23) / 4.2 (0.4) | 9.4 (10) / 6.3 (9) / 3.1 (0.4) |
| 24 M: carried, M packets/s | 21.9 / 20.7 / 21.1 | 21.6 / 22.6 / 21.6 |

The cost per frame rose by half between the two loads, which it had not done over UDP. I blamed the system calls beyond the first 2 MiB,
and let the segment map whole rings (`73db136`). The first column below shows **no gain** in packets from that. It stays, because the segment
used 8.1 instead of 8.9 cores; those runs did not alternate.

| 24 M offered | `memcpy` (`73db136`) | Non-temporal stores (`f56992b`) |
|---|---|---|
| 6 workers, 12 segment threads: M packets/s | 21.2 / 22.2 / 20.5 | 24.09 / 24.05 / 24.09 |
| Loss | 0.11 / 0.075 / 0.14 | 4.6e-6 / 1.3e-3 / 2.8e-4 |
| Cores | 30.7 / 30.3 / 30.6 | 26.8 / 26.7 / 27.2 |
| 8 workers, 16 segment threads: M packets/s | 22.0 / 22.8 / 22.5 | 24.09 / 24.08 / 24.08 |
| Loss | 0.031 / 0.0094 / 0.014 | **4.1e-6 / 4.7e-6 / 4.7e-6** |
| Cores | 29.9 / 30.8 / 30.0 | 28.9 / 29.7 / 29.8 |

The two kinds of store were equal in the test above, on family 26. I did not find out whether family 25's `memcpy` fetches the lines, or
whether the gain is the cache space. More threads cost 2 to 3 cores, but each has idle time in which to catch up, so they are the default.

The last pair ran the unchanged `bridged_full_rate`, and 10 s of `steady_state`. It includes other changes to the relay, and a new
instance of the machine, so its cores are not comparable with those above.

| | Ordinary prefetch (`66c8ef6`), which stays | Non-temporal prefetch (`8ceb4e5`), removed |
|---|---|---|
| 24.1 M: loss, per million | 6.4 / 4.4 / 4.6 | 4.3 / 4.6 / 4.3 |
| Cores | 26.7 / 25.1 / 26.0 | 24.8 / 26.8 / 25.5 |
| p99.9 latency, ms (steal time, CPU-s) | 31.5 (80) / 5.8 (6) / 3.1 (1) | 3.7 (4) / 3.7 (3) / 3.7 (3) |
| 12 M: cores | 11.3 / 11.4 / 10.8 | 10.6 / 10.4 / 11.0 |
| Active relay: cores; MiB | 2.6 / 2.7 / 2.6; 200 to 203 | 2.6 / 2.5 / 2.7; 201 |
| p99.9 latency, ms | 2.9 / 2.9 / 2.9 | 2.9 / 2.9 / 2.9 |

## Paced prefetches in the segment

The ports prefetch 2 KiB ahead at each frame, in addition to the whole batch ([worker-cost.md](worker-cost.md)). The segment now shares
that code. Its cores in `segment_benchmark` at 12 M frames/s, in five alternating runs on the shared machine:

| Version | Median | Range |
|---|---|---|
| Before | 1.44 | 1.36 to 1.47 |
| **Paced as well** | 1.32 | 1.30 to 1.44 |
| Paced, and only the first 2.5 KiB in advance. Not adopted: the ranges overlap, and it was not tried on family 25 | 1.30 | 1.22 to 1.32 |

## Without gain

On the shared machine, three alternating runs each. These trials of a few lines were not committed.

| Trial | Before | After |
|---|---|---|
| The checker stores `Reception` by field, against a store-forwarding stall with 2% of the media threads' samples. `traffic_benchmark`, border check, ns | 45 / 41 / 48 | 45 / 47 / 45 |
| Leg records on huge pages. The same figure | 45 / 47 / 45 | 44 / 46 / 45 |
| The segment's outputs in a dense table, and prefetched. `segment_benchmark`, 12 M frames/s, cores | 1.31 / 1.29 / 1.29 | 1.33 / 1.36 / 1.32 |

So the generators and checkers are unchanged. Their largest profile entries are cache misses on per-leg state. Over UDP, the last
benchmark takes 2.31 / 2.20 / 2.14 cores.

## The demo without root

The rings do not depend on `net.core.rmem_max`, so the demo has its full size again. As user `nobody` on the shared machine, it passed
11 of 11 runs: eight on 2 vCPUs (8,000 calls), and one each on 8, 16 and 32 (56,000, 120,000 and 120,000 calls). Seven of them, four of those on 2
vCPUs, had Debian's limit of 212,992, emulated by clamping `setsockopt`. The worst gap was 57 ms.

A further run with a `/dev/shm` of 64 MiB failed, because etcd could not start. The lab now uses the temporary directory in that case,
and that run passes.

## Junk

The junk sender had shared a segment thread with live ports. Ports outside the lab's plan now get their own. With that and the rings,
which were not measured separately, 5.25 M junk frames/s for 3.5 s beside 12 M live packets/s caused no violation in two runs on the
shared machine. Without steal time, loss was 4.1e-6 and p99.9 latency 3.1 ms, as without junk. The other run had heavy steal time: 5.4e-6 and 46 ms.
