# The cost of a packet in one worker

**Problem.** One worker forwarded 6.5 M packets/s on the segment port over loopback UDP, against a target of 10 M and a roofline of
14.5 M. The port seemed to cost 80 to 100 ns per packet where the roofline's cost 57, and [packet-rate.md](packet-rate.md) could not
say why.

The machines are those of that entry. On the shared one, the same binary varies by 50% between runs. So variants ran in random order,
12 to 48 times each and several at once, and the tables give medians. Only figures of one series can be compared. Instructions
are from Callgrind: the difference between two runs of different length, in memory with 1,000 legs.

## The roofline was from another machine

`forwarding_benchmark` now runs a bare forwarder first, on the same port and under the same checker. It validates nothing, and
replaces the headers from one cache line per stream. Quiet machine, three alternating runs of `aeda2c2` and
`e27c6cc`, with two measurements each for UDP; ns per packet:

| Transport | Bare forwarder | Worker | Worker, M packets/s |
|---|---|---|---|
| None, before | 25 / 22 / 23 | 60 / 58 / 58 | |
| None, after | 25 / 23 / 24 | 54 / 51 / 55 | |
| UDP, before | 113 / 74 / 118 / 88 / 121 / 93 | 138 / 138 / 151 / 135 / 110 / 127 | 6.6 to 9.1 |
| UDP, after | 112 / 124 / 109 / 104 / 132 / 106 | 151 / 150 / 118 / 134 / 151 / 107 | 6.6 to 9.3: **missed, and no gain shown** |
| Shared memory, after | 64 / 76 / 70 | 102 / 88 / 96 | 9.8 / 11.3 / 10.4: **missed in the worst run** |

**Over UDP, the bare forwarder itself reached 10 M packets/s in only 3 of 18 measurements there**, counting six more at `c2336ce`
(101 to 128 ns; the worker had 104 to 177). The transport adds about 85 ns to both forwarders, so the worker does not use it worse
than the roofline does. Why the bare forwarder's best UDP runs all came from the older commit is not known. The newer one's checker
is faster, after the removal of false sharing, and may contend more for its socket.

On the shared machine, the kernel takes about 60% of the worker's time. Copying a received datagram takes 6 to 14 ns per packet,
zeroing the pages of a sent one (`init_on_alloc`) 6 to 13 ns, and copying into them 3 ns. The rest is a flat profile. The
spread between runs probably comes from whether the three threads share a last-level cache, which the guest cannot see or choose.

## Changes

Each row includes the previous ones. In memory, shared machine, 36 runs:

| Change | Instructions | ns per packet |
|---|---|---|
| Before (`aeda2c2`) | 523 | 62.8 |
| Recognize the usual Ethernet, IPv4 and UDP headers by masked comparisons; the general parser takes the rest | 487 | 57.8 |
| Write headers from a template with a partial checksum | 459 | 56.1 |
| Read a leg's fields after the port's virtual call; a copy of the configuration per worker (`9d109d9`) | 447 | 55.3 |

No check was removed. A property test flips every bit of a frame, and requires that the general parser accepts whatever the
comparisons accept. The last two gains are within the noise, and in one of three series the sum showed no gain either.

A port finds each frame from the size of the previous one, so the cache misses of that walk cannot overlap. It now prefetches
256 bytes per frame, 2 KiB ahead (`502d2f9`):

| ns per packet | Without | With |
|---|---|---|
| UDP, 12 runs | 145 | 148 |
| Shared memory, 18 runs | 153 | **84** |

I made this change for UDP, where it gained nothing measurable. The ring's reader already prefetched every line of a datagram in one
burst; the processor apparently discards most of such a burst.

**Sleeping between cycles** (`6f7c25f`). A worker slept for the rest of its 500 us after any cycle with two frames, so ng requests and
their replies each waited for that on an idle relay. It now sleeps only if cycles with media, or with 64 other frames, start less
than 1 ms apart, and polls afterward without a second system call. Its effect on CPU time was not measured by itself.

## In the lab

The same runs, at 12 M packets/s for 5 s without faults. The later commit also has shared memory and changes to the control thread,
which probably account for most of the gain.

| | Before (UDP) | After (shared memory) | Target |
|---|---|---|---|
| The active, cores | 4.08 / 3.87 / 3.78 | 2.71 / 2.71 / 2.76 | 3 |
| Latency p99.9, ms | 10.5 / 3.9 / 3.9 | 2.9 / 2.9 / 3.9 | 5 |

## What lost

The profile puts a fifth of the packet path on prefetch instructions, and I took that for TLB misses. None of the remedies helped.
In memory, unless stated:

| Variant | Reference | Variant, ns |
|---|---|---|
| Hot lines in an array of their own, 15 MiB instead of 51 (`f840879`, removed by the next commit); two series | 49 / 51 | 42 / 51, with the same minimum or worse |
| The same, first packets of an epoch | 83 / 87 | 90 / 105 |
| Look up and prefetch all 128 legs of a group before forwarding any | 55 | 67 |
| That, with groups of 64; with huge pages for the index too | 67 | 67; 68 |
| Prefetch bursts of 4; of 8, instead of 16 | 42 | 62; 51 |
| Bursts of 32 | 51 | 53 |
| Prefetch the index in one burst, not while parsing | 53 | 56 |
| UDP: receive batches of 400 KiB | 148 | 147 |
| UDP: datagrams of 65,507 bytes, which only loopback carries unfragmented | 148 | 143 |

Shared memory adds about 35 ns to both forwarders, which I took for stalls that could overlap the packet path. These trials of a few
lines each were not committed. Family 25, medians of 14 runs, four at a time, each between 6.4 and 10.8 M packets/s:

| Variant | Reference | Variant, M packets/s |
|---|---|---|
| Prefetch only the first 2.3 KiB of a datagram in advance | 9.0 | 9.3 |
| 64-byte instead of 16-byte non-temporal stores | 9.0 | 8.2 |
| Batches of one datagram; of two | 9.0 | 8.4; 8.3 |
| Prefetch the next batch, 256 bytes per forwarded frame, up to 5 or 8 datagrams ahead | 8.8 | 8.1; 9.0 |

The remaining 447 instructions are spread evenly. Output headers stored per stream would save perhaps 50, for a second cache
miss per packet and 15 MiB; that was not built.

## Other hosts

Three runs each, in M packets/s, before the changes of the next section.

| Host | Worker, shared memory | Bare | Worker, UDP | Bare |
|---|---|---|---|---|
| Family 25, a later instance of the quiet machine | 7.8 to 9.5 | 10.7 to 13.8 | 4.7 to 6.5 | 5.7 to 7.8 |
| Family 26 (`b62ace7`) | 13.2 to 15.3 | 19.4 to 21.6 | 10.2 to 11.1 | 12.2 to 13.4 |

## Variants within one run

The trials above could not resolve less than about 15%, and some of their conclusions were wrong. Commit `a4d8c71`, removed by the next, switches
between variants every 50,000 packets, and divides each sample by the adjacent one of the reference. The ratios then repeat within 2 or 3%, while
the reference itself moves between 100 and 180 ns. All are for shared memory on family 25.

The profile had shown that a leg's first load still took a third of `forward_frames`, although its line had been prefetched.

| Change | Time, relative to the variant without it | |
|---|---|---|
| Prefetch the next batch, 256 bytes per transmitted frame | 0.965 | Kept |
| With that, no burst over the whole datagram | 0.985 | Kept |
| Ring datagrams of 32 KiB instead of 16: half the store fences and publications | 0.955 | Kept. 64 KiB gained at most 0.03 more |
| Prefetch each leg twice | 0.955 | Kept |
| Bursts of 8 instead of 16 | 0.97 to 0.99 | Kept |
| Groups of 320 frames instead of 128 | 0.97 to 0.985 | Kept |
| **All six** | **0.85 to 0.865** | |
| `prefetcht1` or `prefetcht2` for legs | 0.94, but 1.3 to 2.0 in about one process of 100 | Rejected: the cause is unknown, and half the rate would overload a worker |
| Ordinary loads instead of leg prefetches | 1.12 to 1.18 | |
| One leg prefetch per packet, 12 or 32 ahead | 1.02 to 1.08 | |
| Non-temporal stores spread over the batch | 1.03 to 1.07 | |
| `memcpy` into the ring | 2.2 to 2.4 | |
| The index on a huge page | 1.01 | |
| AVX2, BMI2 and `movbe` for the packet path | 1.03 to 1.05 | |

Quiet machine, alternating, M packets/s:

| | `db47a79` | `7e7ebd6` |
|---|---|---|
| Shared memory: worker | 10.6 / 10.7 / 9.8 | 13.4 / 13.6 / 12.3 |
| Bare forwarder | 15.0 / 13.7 / 14.7 | 18.6 / 19.2 / 18.0 |
| UDP: worker | 9.9 / 9.4 / 7.7 | 7.1 / 7.7 / 8.7 |
| Bare forwarder | 8.2 / 8.9 / 8.5 | 8.5 / 11.2 / 9.9 |

UDP looks worse there, but 36 further runs of each on the shared machine had equal means. On that machine, with a loaded host, shared memory went from
7.3 to 8.5 M packets/s: the target holds only on a quiet one. In the lab, the p99.9 of one-way latency rose by about 0.3 ms, perhaps from the larger datagrams.

## Workers that migrate

In the lab a packet cost 170 ns, far more than in the benchmark. I switched variants every 400 ms within one run of 50 s at 12 M packets/s:

| Variant | Four workers, cores |
|---|---|
| With the changes above | 2.06 |
| Without the prefetch of the next batch | 2.15 |
| With output datagrams of 16 KiB | 2.11 |
| A batch interval of 750 µs; of 1,000 µs | 1.94; 1.85 |
| **Each worker on a fixed CPU** | **1.78** |

A real-time thread that wakes while another runs on its last CPU is moved, and leaves its cache and TLB behind. Pinning costs no latency, unlike a longer interval, so it became
`media.worker_cpus`. A relay cannot know which CPUs are free, so it has no default; the lab sets it, as it sets `workers`.

## The collapse at 24 M packets/s

`bridged_full_rate` lost 20% of its packets, and the position reports were the suspect. Profiles showed two other causes.

- **Waiting for missing packets sustains an overload.** One of eight workers used twice the time of the others, and the profile had the slow path and the queue of
  releases near the top. A worker that drops frames leaves gaps in its streams, each gap costs a held frame and at least two passes of the slow path, and so it drops more.
  Steady streams now skip the wait after 65,536 frames without an empty queue.
- **The lab's engines missed the cache once per packet.** Only the first line of a leg's route was prefetched. The function that reads it had 2,073 samples,
  against 360 at fba855c. The whole route is now prefetched.

Two pairs of single 12 s runs over shared memory, with the profiler running, on a machine that fba855c also saturates:

| | M packets/s | Loss | Relay cores |
|---|---|---|---|
| fba855c; 3b33acf | 23.7; 22.1 | 0.6%; 8.3% | 5.15; 6.11 |
| fba855c; 1b0c9f9 | 22.8; 23.1 | 2.5%; 2.3% | 4.98; 5.75 |

The second pair may have shared the machine. The changes were not measured separately, nor were two smaller ones in the same step: a batch of
positions is encoded and signed once for all standbys, and no next hop is confirmed under a virtual MAC.

At 12 M packets/s, the reports cost the active about 0.13 cores without their hashing, and the HTTP thread, whose work the polling control thread used to absorb, 0.26.
