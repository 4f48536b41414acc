# Packet rate

**Problem.** At the baseline, 24 M packets/s collapsed, 12 M cost the active 4.3 cores with a p99.9 latency of 9 to 19 ms, and
one worker forwarded 6 to 9 M packets/s against a target of 10 M.

Two virtual machines with 32 AMD EPYC vCPUs were used: a *quiet* one (family 25), and a faster *shared* one (family 26) that
was compiling at a load average of 30 to 80. All figures are for the segment transport. Lab runs last 6 s and have no faults.
Cores and run-queue time per thread come from `/proc/PID/task/TID/schedstat`; profiles from `perf` on a timer, because
the shared machine has no hardware counters.

## Where the time goes

Cores on the quiet machine at `5a2273a`, two runs:

| | 12 M packets/s | 24 M offered, 17.6 / 19.1 M carried |
|---|---|---|
| Workers of the three relays | 2.74 / 2.51 | 5.49 / 5.53 |
| Segment | 4.44 / 4.08 | 8.32 / 8.47 |
| Engines' media threads | 3.25 / 3.00 | 6.01 / 6.06 |
| Borders' media threads | 2.04 / 1.92 | 4.81 / 4.76 |
| All other threads, and etcd | 2.5 / 2.4 | 2.5 / 2.5 |

A worker's packet costs about 210 ns in the lab and 140 ns in `forwarding_benchmark`. At the higher load it costs 300 ns, and
threads wait for a CPU. Probably vCPUs share physical cores and caches; the guest cannot see that. On the shared machine the kernel
took 58% of a worker's time and 76% of the segment's. A wake-up costs about 45 us.

## A wrong guess: scheduling

On the shared machine, media threads spent 5 core-seconds per second in run queues. With `SCHED_RR` that fell to 0.3, and p99.9
at 12 M packets/s from 92 (under the profiler) to 4.7 ms. With it, 24 M packets/s passed with a loss of 4.4e-6 on 27 cores. So real-time priority or
pinning looked like the missing piece. The quiet machine showed that they had only displaced the compilers:

| Two runs each | Default | Whole lab `SCHED_RR` | Every media thread pinned |
|---|---|---|---|
| 12 M, three workers: active's cores | 3.45 / 3.21 | 3.59 / 3.56 | 3.31 / 3.22 |
| 12 M: p99.9, ms | 12.6 / 31 | 84 / 12.6 | 34 / 12.6 |
| 24 M: carried, M packets/s | 17.6 / 19.1 | 22.2 / 22.0 | 18.5 / 18.3 |

Both were applied from outside, with `chrt -r 1` and `taskset`, and neither became a default. The tail at 12 M had another cause:
three workers, chosen to save wake-ups, were more than 80% busy and needed long to catch up after a stall. The lab uses four again.

## Changes

| Change | Measured by itself |
|---|---|
| Standbys' workers are not woken for table updates | No gain at first (5,400 wake-ups/s and 0.19 to 0.25 cores per standby), because other commands still woke them. After later changes to the control thread: 700/s and 0.05 cores, with one worker fewer |
| Receive batches of 32 to 96 KiB instead of 480 KiB, and one transmit datagram instead of four, to stay in the L2 cache | One worker, shared machine: 141 / 135 / 143 ns before, 144 / 129 / 148 after. **No gain shown**; kept because it needs less memory |
| Partition by direction before parsing; groups of 128 | 550 to 559 instructions per packet, 0.64 to 0.33 mispredictions (Callgrind) |
| IPv4 checksum by one divisibility test; 64-bit header stores | 559 to 521 instructions |
| The last two, in time | 144 / 129 / 148 ns before, 139 / 118 / 151 after: within the noise |
| The lab prefetches 16 records at once, and copies `Reception` without a stall | `traffic_benchmark`, 30,000 legs, medians of five alternating runs, shared machine: border check 62 to 50 ns, border send 38 to 33, engine check 120 to 93, engine send 50 to 41. The ranges overlap |
| Two more store-forwarding stalls | They were 1.5% of the lab's profile. Not timed separately |
| One keepalive thread per process instead of per port | 800 instead of 6,400 wake-ups/s in the fleet's engines (calculated) |
| Worker cycles of 500 us instead of 250; segment rounds of up to 0.8 ms with many outputs; half as many border threads | Only measured together, below |

A single prefetch per packet had not hidden the miss: 48 to 73% of a function's samples lay on the instruction after it. That fits
a prefetch which waits for its page walk, hence the bursts. I also believed that GCC had deleted a prefetch loop in the engine, and the
message of `5a2273a` says so. The disassembly shows that it had not.

## Result

Quiet machine, three alternating runs of `7747cca` and `691a0f6`. The second also has the changes to the control thread, which
account for part of the active's total.

| | Before | After | Target |
|---|---|---|---|
| 12 M packets/s: the active, cores | 4.42 / 4.20 / 4.37 | 3.41 / 3.51 / 3.53 | 3: **missed** (2.8 in one run on the shared machine) |
| Workers of the three relays | 3.86 / 3.65 / 3.81 | 2.67 / 2.76 / 2.73 | |
| Segment | 6.01 / 5.73 / 5.93 | 4.64 / 4.67 / 4.72 | |
| Engines' media threads | 5.48 / 4.35 / 4.88 | 3.19 / 3.20 / 3.23 | |
| Borders' media threads | 3.59 / 2.68 / 3.04 | 1.99 / 1.98 / 2.02 | |
| Loss, per million | 3.2 / 3.5 / 3.6 | 3.8 / 3.8 / 4.0 | 10 |
| Peak memory, MiB | 197 / 198 / 199 | 202 / 201 / 203 | 256 |
| Latency p99.9, ms | 10.5 / 6.3 / 6.8 | 8.4 / 4.2 / 9.4 | 5: **missed**, and no gain shown |
| 1 M packets/s: the active, cores | 1.39 / 1.37 / 1.37 | 0.99 / 1.08 / 1.07 | |
| Workers of the three relays | 0.54 / 0.54 / 0.54 | 0.29 / 0.32 / 0.32 | |
| Segment | 0.58 / 0.66 / 0.62 | 0.43 / 0.48 / 0.46 | |
| Latency p50; p99.9, ms | 1.6; 3.1 | 1.8; 3.4 / 3.7 / 3.7 | The price of the longer cycles |
| One worker in memory, ns per packet | 63 / 66 / 76 | 52 / 56 / 57 | |
| One worker on the segment port, M packets/s | 7.2 / 6.4 / 7.4 | 6.5 / 6.6 / 7.2 | 10: **missed**, and no gain shown |

The segment port adds 80 to 100 ns per packet to the in-memory figure here, against 57 ns in the roofline's bare forwarder. That alone uses
up the target's 100 ns. Why it is higher, and why the gain in memory does not carry over, is not known; the smaller batches may cost some of it.
[worker-cost.md](worker-cost.md) answers this later.

**24 M packets/s is missed.** The quiet machine carries 17.6 to 19.1 M. The shared one carried 24.0 M on 19 cores with no violation, but lost
0.2% while compiling (one run). It has not been run while that machine was idle.

## Junk

`junk_sender` sends 5.25 M invalid frames/s (10 Gbit/s) to random media ports for 4 s: wrong sources, pin tokens and checksums, and random
payloads. One run each, on the shared machine:

| Live traffic | Result |
|---|---|
| 1 M packets/s, one worker | No violation, loss 3.5e-6 as without junk, p99.9 6.3 ms. The worker was 65% busy |
| 12 M packets/s, four workers | **Failed**: loss 0.8% and 7,406 gaps above 100 ms; no takeover or re-pin |

In the second run no worker was more than 58% busy, and the segment dropped 36,700 datagrams, where the relay had dropped 263 by the middle of the run. The junk shared a segment thread
with live ports, and a run without junk on that busy machine lost 0.09%. So the lab is the likelier cause, but that is not shown.

## Overload

A segment that dropped only frames older than 55 ms kept a standing queue of that length. At 24 M packets/s on the shared machine,
delivery fell to a quarter, with 19 false re-pins and a takeover. It now drops input older than 10 ms once it has been saturated for
200 ms; a shorter stall still loses nothing by this rule. With that and more threads, which were not separated, the next run carried 20.7 M
with 2 re-pins. Six overloaded runs on the quiet machine carried 17.6 to 22.2 M, with no takeover and 0 to 2 false re-pins.

## The steady loss of 3e-6

I suspected a race in the worker, and there was one: a call's first packet could be received after the commands were read, and before
its `SetLeg`. It is fixed and tested, but it was not the cause. Of 145 losses in a run, all 25 that I sampled were single packets toward
the SBC, due at most 1.1 ms after the setup's acknowledgment. The engine starts a session on its next 1 ms tick, and the verdict counts audio that
was due before then as lost. No packet was sent and dropped. A mean delay of 0.4 ms at 2,000 setups/s gives 3.3e-6 (calculated). The verdict
was left as strict as it was.

## Not built

Shared-memory rings would remove most of the kernel's share, and are the only change in sight that is large enough for 24 M packets/s on the
quiet machine. They would not work across machines, and rings deep enough for a 20 ms stall would count toward the relay's 256 MiB. They were built
later: see [shared-memory.md](shared-memory.md).
