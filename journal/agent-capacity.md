# Saturation is not failure

## Problem

When one of two engines failed, the survivor's agent saturated. Its probes waited behind media in the same sockets, and its health packet came back
later than the 60 ms that counted as alive. The relays declared it down, and the calls went back and forth. The configured capacity was checked against
rtpengine's ports, but never against what could be forwarded.

## Changes

1. **Probes have their own sockets.** A classic BPF program on `SO_REUSEPORT` selects them, which needs no privilege, and each tick's work is bounded in time.
   With 1,000 calls on the user-space path, which lost 64% of them, the longest time without reported progress was 18 ms (one run, shared machine).
2. **Any output is progress.** Lateness only lowers the quota.
3. **The quota follows utilization.**

| 600 full-rate calls on two engines; one restarts (one run each, shared machine) | Engines declared down | Worst gap |
|---|---|---|
| Before | 4, and still going on after 7 s | 211 ms |
| These changes with the first estimate below, on the user-space path | 1 | 765 ms, for the 48 calls below |
| With [kernel forwarding](agent-kernel-path.md) too | 1 | 47 ms |

## Estimating the capacity

| Option | Result |
|---|---|
| Measure with synthetic load at start-up | Not built. It says nothing about transcoded or silent calls, and one thread cannot saturate rtpengine |
| Count run-queue time as busy | Not built. On a contended host it would cut the quota of an engine with ten calls |
| Load × 0.9 / utilization | Left 48 of 600 calls without an engine for 765 ms, although the survivor could forward them. A packet costs less at a higher rate: rtpengine took 2.3 cores for 1,000 calls, and 3.4 for 2,000 |
| The same, above a base utilization of 0.1 | Offered 2,300 to 2,700 calls where rtpengine forwarded 3,000 without loss. Its threads stop sleeping long before packets queue |
| **That, but at least 104% of the load until packets queue** | Built. The extrapolation limits what is promised as a reserve, and the queue limits the load |

CPU time also missed an agent that got only half a core, so overflow of the tunnel sockets counts as queueing too.

## When only rtpengine fails

The guess was that the ICMP error for a closed port would make this nearly immediate. It did not: a killed rtpengine cost the same 62 ms as a stopped one,
probably because the kernel frees a process's memory before it closes its sockets. The error still triggers the new incarnation.

What helped was removing the agent's own timeout from the sum. It only covers one round trip now, and the relays' adaptive timeout decides. Silence counts from a
sent packet to a tick that looked for output, so a slow agent does not blame rtpengine.

| `health_timeout_ms`; 100 calls, shared machine | Worst gap |
|---|---|
| 60 (one run) | 64 ms |
| 20 (killed, stopped) | 62, 63 ms |
| 8, counted from the last output (killed, stopped) | 60, 60 ms |
| **3** (one run) | 42 ms |

A gap is a whole number of packets, so these are three packets against two. The first row was 102 ms before the ICMP error was used, so that error does bound the gap.
