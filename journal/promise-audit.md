# The promise audit

## Why a second client and checker

The lab's SBCs and the relay share packet code, and assumptions: RTCP on the next port, HTTP only, well-behaved hosts.
`tests/audit` is Python on kernel sockets with a kernel ARP cache. Its traffic was chosen after reading the control,
failover, replication and data plane code for cases that the lab never produces. Faults 1 to 3 below were suspected from
the code and then reproduced on real processes. Crashes, pauses and cuts alone gave no wrong answer in any run.

## Faults found

| | Fault | Evidence | Fix |
|---|---|---|---|
| 1 | P2. Only RTP endpoints were owned. After a lost teardown, a call that reused the old leg's RTCP port, or used its RTP port for RTCP, got the old call's packets | Most of 464 misdelivered packets in the first run; the others were the checker's mistake, below | RTCP endpoints are owned and drained too |
| 2 | P1. A refused ng offer left no tombstone. Its copy, 2.4 s late, was admitted and detached the live call that had the port by then | 849 ms of silence, until that call ended | The refusal is replicated |
| 3 | Any host could divert an engine's media, pin tokens included, with an ARP frame | Calls were silent until the run ended, up to 1.6 s. The next ARP refresh was due after 10 s | ARP cannot change a MAC that answered a probe in the last 200 ms |
| 4 | A delayed `PATCH` with `If-Match: *` undid a later one, even with `request_order` | Read in the code | A lower `request_order` is a conflict |
| 5 | P4. Each takeover without audio in between added a band to the step. The property test had been limited to two | 510 ms after three; 3,380 ms, or 10,340 sequence numbers, after twenty | The provisional band |
| 6 | A segment restart destroyed the lab's client interface | The first run aborted | Fixed in the lab |

For 1, the simple rule was to detach the older leg on any overlap. It was rejected: a client that uses consecutive ports
and says nothing about RTCP would lose a live call with every setup. So a leg that loses its RTCP endpoint keeps its
audio, and a default RTCP port yields to another call's RTP. The cost is a second index entry per leg; it was not measured.

For 5, an anchor that starts above an inherited band permits only its own timestamp. The full band is committed after the
first audio packet. This costs one more commit per stream that lost relay and source together, and does not delay that
packet. The unrestricted property test then passed 30,000 schedules.

The step of 3,000 after about 40 s without an active is not fixed. An active behind a guard may forward for any time
without a commit, so its successor cannot know whether it sent none or all of those packets. Expiring the band would
settle that, and would silence healthy calls while a standby and etcd are down.

The checker's own mistake: it gave a re-INVITE's new port to the call at the ng offer. The documented time is the answer.
Later the new active began to send three announcements from its predecessor's MAC, and the check of one sender per epoch
reported 37 such frames. For ARP it now reads the sender field, from which a cache learns, not the Ethernet source.

## Runs at 120,000 background calls

On the batched segment and a 32-vCPU guest that other work shared. A run has about 5,000 calls of the audit's client,
30,000 requests, 650,000 received packets and 35 incidents. All runs are listed. The first has fixes 1 and 2, the next
three also 3 and 4, and the last three all of them. None violated P1, P2, P5 or P6, or refused a call without reason.

| Seed | Load average | Relay kill | Engine kill | Violations | Longest wait for a CPU at that time |
|---|---|---|---|---|---|
| 1 | 52 | 65 ms | 66 ms | Gaps up to 585 ms in `overload`; two packets over 500 ms late | Active's worker, 342 ms |
| 1 | 9 | 61 ms | 47 ms | Gaps of 112, 243 and 472 ms; loss during the last, in `rolling_restart` | Workers, 90 and 184 ms; segment, 202 ms |
| 2 | 9 | 63 ms | 71 ms | None | |
| 3 | 42 | 45 ms | 112 ms | None | |
| 4 | 33 | 58 ms | 65 ms | Gaps up to 138 ms in `rolling_restart`, without loss | New active's control thread and worker, 113 and 100 ms |
| 5 | 45 | 95 ms | 68 ms | None | |
| 6 | 48 | 49 ms | 58 ms | Gaps up to 122 and 272 ms on calls that no fault affected | Segment, 110 and 196 ms |

The waits are the kernel's run queue delay of one thread within about 0.4 s. Every violation coincides with such a wait
on the media path. In the second run, only ten samples were above 40 ms, and seven of them fall in the seconds of the
three gaps. Separately, a real-time thread pinned to each vCPU woke up to 150 ms late, so the guest itself stalls. It was
not running during the second run, so why threads waited on a mostly idle machine is not established. The limits were
not changed. The [repetition](#the-repetition-after-the-last-fixes) found the cause.

A wrong assumption in the first run: `nice -n -15` had no effect. `pomona-lab up` starts a session, and with scheduler
autogroups a nice value counts only within one. The audit now passes its value on. The relay also lowered its workers
from -15 to -10, and no longer does.

The slowest recovery is from a one-way cut of the active's media link: 197 to 237 ms, of which 170 ms are timeouts.

## Restoring etcd among random faults

Restores were added to the random failover test, each while all relays heard each other. At first 5 of 900 seeds failed.
The harness was then corrected in two ways: an epoch number may restart when etcd and all relays have lost their state,
and a request in flight does not survive a restore. After that 5 of 4,000 failed, and these are real:

- Four: after such a total loss, a second restore brought a backup from before it. That view looked newer and named only
  dead incarnations, so a healthy group dropped its table. The documented assumptions allowed this.
- One: before the view was written back, two relays restarted and the third was paused for over 1 s. The two started empty.

With only one fault between a restore and its repair, three more seeds failed. In each, the restore erased a view whose
write was still unanswered. A real restore takes longer than a request, so the test now requires that all relays know the
stored view. Then 10,000 seeds passed.

The product was not changed. The first case needs a relay to overwrite a view that looks newer, and a relay that was
paused and evicted sees the same evidence, but would then serve a stale table. docs/guarantees.md states both
conditions, and the runbook now recommends an empty etcd over a backup.

## Tests that had been relaxed

| Change | Verdict |
|---|---|
| The impairment test checked latency instead of loss | The original was wrong, but a busy machine could satisfy the replacement. It now also counts dropped, reordered and duplicated packets |
| A settled simulated group needed no engine of a shared pool | Too loose. Requiring one fails 1 of 600 seeds, with 10 of 15 units in use and an engine of 9. One is now required unless the pool is that full; 3,000 seeds pass. Such a group refuses emergency calls too |
| The lab's checker lets an older epoch trail by 50 ms on other streams | Kept, as the lab's SBCs have several receive queues. The audit has one and allows nothing; it saw no such frame |
| `sip_load.py` set calls up at 125 instead of 250 per second, after a failure on a busy machine | Restored. It passes with 400 calls on 8 vCPUs; 1,000 calls were not run again |

## The repetition after the last fixes

Repeated by someone who wrote neither the audit nor the relay, apart from the re-pin limit of
[random-schedules.md](random-schedules.md). Each run had the default size and an 8-vCPU virtual machine to itself, of which it needs
about six vCPUs. "4 ms" is `kernel.sched_rr_timeslice_ms`; the default is 100.

| Code | Scheduling | Seeds | Passed | Violations |
|---|---|---|---|---|
| Before `0da4fc7` | Nice -15 | 1 to 14 | 0 | Gaps in all; loss in planned work in ten |
| The same | `SCHED_RR` | 1 | 0 | 8 refusals: four engines were declared down while etcd restarted |
| `23fe961` | `SCHED_RR`, 4 ms | 2 | 1 | |
| A draft of `9864f33` | `SCHED_RR`, 4 ms | 1 to 16 | 13 | Gaps in seeds 4, 5 and 6 |
| `c5657c1` | `SCHED_RR` | 1 to 16 | 8 | Gaps in 3, 4, 10, 11, 12, 14 and 15; loss in `rolling_restart` in 5 and 14; refusals in 10, 11 and 15 |
| `adf8961`, the last change of code | `SCHED_RR`, 4 ms | 1 to 16 | 14 | Gaps in seeds 6 and 12 |

None of these violated P1, P2, P4, P5 or P6. So the earlier gaps were waits for a CPU, but other work was not needed to cause them.
With the default scheduler, threads waited up to 830 ms, and gaps fell in all kinds of incident, not only `rolling_restart` and
`overload`. The guest kernel packs threads onto few vCPUs; see [scheduling.md](scheduling.md).

One more run, with seed 1 and binaries from about `d1f28c4`, was on the 32-vCPU guest. It overlapped other labs at real-time priority,
threads waited up to 14 s, and it failed checks of P1 to P4. Over 2,000 requests went unanswered. The checker has no notion of an unknown
outcome, which fits the P1 and P2 reports that I read: calls that no response named, or that outlived an unanswered teardown. I did not
trace them one by one. **Not explained:** after `relay_pause`, 6 timestamp violations, the first a step of -856, and 14 reports of a digit
with two timestamps. A stall must not cause either, so they may be a continuity fault under extreme delay.
