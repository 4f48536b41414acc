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
trace them one by one. **Explained only later:** after `relay_pause`, 6 timestamp violations, the first a step of -856, and 14 reports of a digit
with two timestamps. A stall must not cause either, and they were a
[continuity fault](continuity-under-stalls.md).

## Unknown outcomes

All P1 and P2 reports of that run were the checker's. It took an unanswered setup or move as refused, and an unanswered delete as applied.

| Reports | Cause |
|---|---|
| 317 "ended call stays absent" | An unanswered setup had taken effect |
| 26 of the same | An unanswered delete had not, or ng took a delete as the rejection of an unanswered re-INVITE, as documented |
| 43 "rule is as acknowledged" | An unanswered move had not taken effect. Some of those legs were then detached, as the client had reused the port |
| 91,368 "endpoint belongs to the call" | Packets of such calls, on ports that no newer call owned at that time |
| 1 "payload is the peer's" | The peer had sent it, from the port of an unanswered request |

Ignoring a call after its first unanswered request would have been sound, but blind to a call that is seen and then lost. So the checker keeps the
set of possible states, and each response narrows it. With every request answered, that set has one element. The first version left 79 reports:
RTCP for an ng offerer whose answer never got a reply, so that no response named its endpoint. The new tests also found a mistake that the record
had not: a query cancelled the pending requests. The record now has no P1 or P2 report. Of its 607 refusals, 601 were unanswered setups counted twice.

Promises that had no check, and now have one: no replayed or reordered audio behind rewritten counters, the quarantine of virtual endpoints, nothing
but UDP from a virtual IP, two relays in turn, a crash during catch-up, missed announcements and an isolated engine. None of them failed. Still only in
the lab's checker or in other tests: `impair`, codecs other than PCMU, several groups, a standby and etcd together, recordings, and the engine's side of P1 and P6.

## Random pauses

55 runs of `--pauses`, each on two or three vCPUs of a busy guest, with 45 calls of the audit and 600 of the lab, on code that changed between runs:
16,275 pauses, 6,520 of them of one thread, 1,646 restarts and 11.6 M checked packets. 45 runs had idle priority, and in those the client was also
suspended, for up to 67 s. Only 20 runs passed. Most of the others had gaps and unanswered requests at such a suspension or under starvation; those were not
traced one by one. Of the ten at normal priority, nine passed, and one had fault 4. No run violated P5 or P6, or failed to regain its standbys and engines.

| | Fault | Evidence |
|---|---|---|
| 1 | P4. `enter_epoch` closed the fast path and then moved the highest sequence number, which opened it again. A relay that had been active before then forwarded from an inherited position, and its next anchor started below what it had sent | One step of -261. It needs a low packet rate, a takeover, over 10 s without media and then a source change. A direct test of `Stream` gave -376 |
| 2 | A `PATCH` was a read and then a write. A retry that overlapped its first copy got 412 although the change had been made; a later one was answered before the drain | Only when the API thread alone was paused. Two simultaneous copies: 20 of 20, and none after the fix |
| 3 | After a stall, a worker discarded its queue for 100 ms by the clock. A second, short stall let the rest through | 4.5 s of audio, 17 s old |
| 4 | A session's elapsed time left out its wait for the commit, and leaves out its wait in the socket of a paused engine | Prompts lagged by 1.4, 1.6 and 26.8 s, each the duration of the re-pin; and by 0.66 s after an engine's pause |
| 5 | P2, in the lab. The TAP link had no limit on a frame's age | Pausing its thread: 53 misdelivered packets, and none with the limit. Three in a starved run fit this, but were not proven to be it |

Fault 1 was at first thought to need only a long outage. An incident built on that guess passed: at 50 packets/s the silent stream gets a new
checkpoint, which closes the fast path by accident. The incident was not kept.

For 5, a limit of 90 ms would drop less, but a stall of the segment and one of the link could add up to more than the drain interval. It is 40 ms. Limiting only that
direction gave 47 timestamp reports, from the client's own packets, which the link replayed.

Reports that were not faults of the product:

- The suspended client sent duplicates 48 s late, which outlived the tombstone; a packet whose timestamp was 24 s old; and the end of a digit after 47 s. It no longer does.
- In three runs it was silent for 67 s, and the idle timeout removed its calls.
- An engine whose disk thread is paused starts a new prompt late, from its first sample. In an outage, the checker now counts from the first packet.

Faults 1 to 3, 5 and the first half of 4 are fixed. Six later runs at idle priority all failed on gaps at suspensions of the client. Their only safety
reports were for calls on which it had sent nothing for 67 s.

Not traced: four timestamp steps in one starved run, the first 511 ms above the elapsed time after a gap of 38 s.

## Loss in planned work

The earlier loss in `rolling_restart` did not recur, so its cause is still not known. On eight vCPUs with the default time slice and 120,000 background
calls, three default audits and one run of only planned work judged 9,662 stream intervals, with no violation. Only one of the three passed as a whole. The
others had gaps of about 110 ms while etcd restarted, and one also of up to 121 ms in `junk`. Threads waited 105 to 145 ms for a CPU at those times.

## Scenarios written from the interface alone

34 small scenarios, 35 scenario files with unusual or bad input, and the HTTP API with curl gave these faults, all now fixed:

- A standby behind 55 ms of delay was evicted and then admitted again. Every anchor waited for it: 848 gaps of about 110 ms in 4 s.
- With four groups and two engines, groups ran on one engine, and one did not recover from its failure within 4 s.
- `switchover standby` counted as an unplanned takeover.
- The API refused a `prompt` without a file name, for which the engines have a tone, and a body with a byte order mark.

## The repetition with HTTP on the control thread

Commit `1e88cfb`, on an otherwise idle 32-vCPU guest and the batched segment, with the default time slice. I had written nothing of the relay or the audit
but the `HEAD` limit of the [third review](code-review.md#third-review) and one incident. The seeds were chosen in advance, and each ran once.

The brief, the README and the documents had one new promise without a check: HTTP handlers stay within a time budget on the control thread.
The audit's 2,000 setups/s are in the range that puts them there, so `bulk_reads` now pipelines the most expensive reads.

| Run | Requests | Packets | Relay kill | Engine kill | Two engines | Active's media link cut | Violations |
|---|---|---|---|---|---|---|---|
| Seed 301 | 35,021 | 771,400 | 45 ms | 53 ms | 66 ms | 204 ms | None |
| Seed 302 | 33,502 | 759,006 | 46 ms | 50 ms | 71 ms | 185 ms | None |
| Seed 303 | 34,347 | 770,082 | 41 ms | 45 ms | 91 ms | 199 ms | None |
| `--pauses`, seed 7 | 15,087 | 303,749 | | | | | None |

The first three had 120,000 background calls, every incident and `SCHED_RR`. The last had the options of docs/guarantees.md, and five schedules.

One more run, of only `bulk_reads` with seed 1, used binaries from before the `HEAD` limit. I expected it to fail. It passed, with a worst gap of
41 ms and no failover, so only the unit test distinguishes the two versions.

Tombstone expiry then changed, so two more runs followed at `063862a`. Another lab was running on about three vCPUs.

| Run | Requests | Packets | Violations |
|---|---|---|---|
| Seed 304 | 35,444 | 772,349 | **P3: nine gaps of up to 194 ms** in `missed_announcements` |
| `--pauses`, seed 7 | 15,014 | 309,842 | None |

I first suspected the other lab, and then the previous active, which rejoined at that time. But every delayed packet was for 198.18.1.12, which
the client first used 1.337 s into the incident. `drop_announcements` also drops ARP replies, so its kernel queued them. The first ARP frame
arrived at 1.550 s, and all of them came back by 1.555 s. No relay can prevent that, so the incident was wrong. It now resolves the next virtual IPs
beforehand. Calls on them then start with a stale MAC, which the old incident never tested; the limits and durations are the same.
That incident alone then passed, and its capture has the reply for the next address. The change was checked independently. The whole of
seed 304 then **passed** at `1361aa6`, which has the last change of code, with gaps of 25 ms for `relay_kill` and 63 ms for `engine_kill`.

## The repetition with the re-pin hold

The code of `b9dee9c`, on a 32-vCPU guest and the batched segment. I had written none of it. The seeds were chosen in advance, and each ran once.

The audit's checks of order, counters, digits and endpoints apply to the re-pin hold and to the packet that precedes its anchor, so I added none.
Only unit tests aim at a new engine with the previous SSRC, the hold's limits, and a switchover that is canceled during a re-pin. The audit's
relays have one worker and a scaled packet rate, so it covers neither `media.worker_cpus` nor loss in a switchover at the full rate.

| Run | Requests | RTP packets | Relay kill | Engine kill | Engine, then relay | Violations |
|---|---|---|---|---|---|---|
| Seed 401 | 35,602 | 849,875 | 91 ms | 41 ms | 62 ms | **P3: 193 gaps**, 188 of them in `engine_stall`, of up to 328 ms |
| Seed 402 | 36,941 | 867,422 | 44 ms | 79 ms | 45 ms | **P3: 61 gaps** of up to 204 ms, and **13 losses** in `rolling_restart` and `drain` |
| Seed 403 | 35,496 | 830,816 | 24 ms | 52 ms | 181 ms | None |
| `--pauses`, seed 7 | 14,180 | 314,006 | | | | None |

The probable cause of both failures is steal time: 17% of all vCPUs over 85 s of seed 402, and 0.2% in seed 403. I did not sample it in seed 401.
The three records have 762, 623 and no run queue delays of 40 ms or more, and each group of violations is next to one. These runs do not show whether polling makes that worse.
In seed 402, twelve streams lost two packets each just after a switchover, in the second in which the segment expired 58 datagrams. I did not trace the drain's loss.
The 181 ms of seed 403 span exactly one digit that began between the two failures. docs/guarantees.md allows its loss. A build ran at low priority beside the first 50 s of `--pauses`.

### A second fault during the re-pin

Twenty runs of `pomona-lab run`, seeds 501 to 520: 120,000 calls, a quarter of them bridged, 15 M packets/s, 20 digits per minute and no refusal window.
An engine is killed, and the second fault follows at the offset. All passed, with no refusal and no unplanned failover. Worst gaps, in ms:

| Second fault | 25 ms | 30 ms | 35 ms | 40 ms | 50 ms |
|---|---|---|---|---|---|
| Kill the active | 107 | 145 | 157 | 73 | 74 |
| Pause the active for 1 s | 105 | 142 | 154 | 188 | 50 |
| Switchover | 62 | 143 | 162 | 71 | 174 |
| Kill another engine | 104 | 106 | 104 | 128 | 78 |

The switchovers completed 100 to 210 ms after the re-pin, so they did not test a change of epoch during it.

### A switchover at the full rate loses packets

Those five runs lost 0.11 to 1.73 M packets, although docs/guarantees.md promises that a switchover loses none. The lab passes them, because it applies only the 500 ms deadline.
So I ran the switchover without an engine failure, with seeds 521 to 523. At 12 M packets/s no call is bridged.

| Code | Packets/s | Lost packets | Worst gap, ms |
|---|---|---|---|
| `b9dee9c` | 15 M | 1,364,119 / 1,669,807 / 1,553,691 | 178 / 177 / 171 |
| `b9dee9c` | 12 M | 885,744 / 1,044,546 / 170,853 | 150 / 161 / 102 |
| `db47a79`, before these changes | 12 M | 1,339,803 / 757,040 / 1,307,131 | 191 / 137 / 173 |
| `b9dee9c` on 23 vCPUs, so without polling or worker CPUs | 12 M | 26 / 16 / 341,568 | 16 / 33 / 109 |

This is **open**. It is older than these changes, and steal time was low. In each of these runs that lost over 26 packets, the segment reports expired datagrams and receive overflows.
In the three worst of the five earlier runs, it saved the new epoch 114 to 140 ms after the takeover. That suggests a long `Segment::resolve_backlogs`, in which one thread drains all relay inputs,
as in [the earlier defect](scheduling.md#the-switchover). I did not profile it. The other two lost 111,000 and 152,000 packets with no drop in the segment; the engine's failure explains about 29,000.

### The simulation's `is_pool_full`

The test was wrong. A refusal is justified from 0.95 × (live capacity − largest live engine), which for seed 15451 is 0.95 × (1,200 − 800) = 380, and the load was 450.
I reproduced the failure at `f0f8e3f`. With only the test change applied, the trace is the same up to that refusal, and the seed passes.

The replacement is stricter than the rule: it accepts this refusal only from a load of 399, never for an emergency call, and still counts the engine in a short outage or a pool of two.
It counts a returned engine once the cluster has settled. That can take 5.3 s, against the rule's 5 s, but only in a run that is at its recovery timeout.

## The repetition after the switchover and digit fixes

The code of `ec2dd68`, on a 32-vCPU guest and the batched segment. I had written none of it. The seeds were chosen in advance, and each ran once.
Neither the promises nor the audit had changed, and every incident that docs/guarantees.md names ran. Small low-priority builds ran beside seed 602 and the first 12 s of seed 603.

| Run | Steal time | Requests | RTP packets | Relay kill | Engine kill | Violations |
|---|---|---|---|---|---|---|
| Seed 601 | 0.2% | 34,945 | 763,297 | 46 ms | 44 ms | None |
| Seed 602 | 0.03% | 35,281 | 792,953 | 25 ms | 43 ms | None |
| Seed 603 | 31% | 39,072 | 660,189 | | | **All calls lost twice.** P1: 3,744; P2: 478; P3: 12,545; P4: 9; 503 refusals; 2 incidents |
| `--pauses`, seed 7 | 21% | 13,167 | 282,865 | | | **P3: 11 gaps** of up to 127 ms before the first pause; the client waited 136 ms for a CPU |

In seed 603, threads waited 100 ms and more for a CPU, and the active evicted both standbys as silent. In `engine_then_relay` it stored a view without
standbys, and was killed within 64 ms. The same happened 5 s later in `two_relays`. Each time the group started empty, with `table_lost`.
P1 assumes that a listed relay survives, so this is outside the documented promise. But it shows that **a stall of both standbys followed by one crash loses every call**, although both are alive.

No violation precedes the first loss. P5, P6 and the payload check have none. The 31 printed examples of misdelivery come from virtual endpoints that no response named,
which fits duplicate setups after the loss of rules and tombstones. The first P4 violation is a timestamp error of 504 ms beside a CPU wait of 226 ms. I did not trace the violations one by one.

The switchover at 12 M packets/s, seed 521, had lost 885,744 packets. Three runs now lost 91, 46 and 41, with worst gaps of 28, 25 and 20 ms, at 16%, 10% and 7% steal time.
That is about what each run lost in an average 500 ms. The bulk loss is fixed; these runs cannot show a loss of zero.

### The changes

I found no new way to break P2, P4 or P5. The segment's bounded drain leaves frames to the guard, so it can only lose them. The prefetch checks the slot and
changes no state. The duplicate check on the hot state equals the full one, since the fast path implies an anchored source, an own position and no proposal.

**The digit fix was incomplete** ([since replaced](continuity-under-stalls.md#digits-that-change-source)). I varied `AnOvertakenFirstPacketDoesNotRepeatIt`, in which a digit's first packet arrives after another source has continued it:

| Before the late first packet | Its delay | Digits heard at `b9dee9c` | At `ec2dd68` |
|---|---|---|---|
| Nothing, or 10 audio packets | 240 ms | 2 | 1 |
| 11 audio packets | 260 ms | 2 | **2** |
| The digit's end | 200 ms | 2 | **2** |
| Nothing | 560 ms | 2 | **2** |

It takes a source change within a digit and that much reordering. docs/guarantees.md says without such a limit that a digit is never repeated.

### The simulation

`record_reaping`: the test was wrong. In seeds 64453 and 66398, a setup that was never acknowledged took effect again 38 and 65 s after it was reaped. A request may be
retried for only 32 s, so that is a new call. The replacement is as strict within the promises: it resets continuity once, only for a call reaped before its acknowledgment,
and only after the tombstone's lifetime. The checks of endpoints and of the acknowledged SSRC remain. Both seeds pass, as does 64709, which showed the repeated digit.

Seed 72577 still fails, with a forward step of 4,194. It fits the last sentence of the [first limit](../docs/design/limits.md#streams), not the first, since the engine survived.
The successor was stalled for 79 s, and the previous active could not commit. The stream stopped after 5 s, probably at a source change, while the engine kept sending,
so it was still probed. The checker's `is_history_lost` and the limit in docs/guarantees.md cover only the loss of the engine.

## Idle timeouts and tombstones

Two promises had no check. No call of the audit was silent for the 60 s of the idle timeout, and no duplicate was over 3 s late, against the promised 32 s.
I had written none of the relay or the audit.

An incident for each would have added over 90 s of waiting. Instead, `lifetimes.py` makes such calls beside all incidents, which adds about 2 s after the last one.
The tombstones keep their 32 s, and a late duplicate follows 6 to 14 takeovers. The idle timeout had to shrink to 4 s, because each takeover restarts it.
That applies to every call, so "P1 call exists" became stricter. Only a call that the client has abandoned may be absent, and no earlier run queried one.

A late duplicate is not retried into the last 0.5 s of its tombstone, as a later copy may rightly revive the call. So it alone may go unanswered; 10 of 366 did.
A query is not enough to show a tombstone over HTTP, where a newer call on the same port also rejects the setup. The check requires status 410.

Seeds 701 to 703, with 3,000 background calls and every incident, each ran once on the code of `ab13ff0` and passed. Their 67 silent calls lasted through
up to nine takeovers. Most were found absent 4.2 to 6.6 s after their last packet or takeover. One was gone at the first query after a takeover, by which it had been silent for 4.5 s.
Eight took up to 9.6 s, each about 5 s from a `segment_restart` or `segment_pause`, which also restart the timer.

Seeded defects show only that the checker can fail. To test the traffic too, I broke a copy of the relay and ran the short audit of `test_audit.py`:

| Defect in the relay | Reported by |
|---|---|
| One silent leg reaps a bridge | P1 call exists |
| A held call gets the idle timeout | P1 call exists |
| A takeover does not restart the idle timer | P1 call is not reaped early |
| Nothing is reaped after a takeover | silent call is reaped |
| Reaping leaves no tombstone (with the lifetime of 32 s) | P1 ended call stays absent |
| Tombstones expire 2 s early | P1 tombstone lasts |
| A snapshot omits tombstones (with `rolling_restart`) | P1 tombstone lasts |

Two of these passed at first. The relay restarts the timer in three places, and I had removed two. And **a short audit transfers no snapshot**:
a relay catches up from the log until that exceeds 16 MiB. The last defect was reported with a retention of 64 KiB, with which the relay otherwise passed.

Still not in the audit: the expiry of the hold timeout, the default of 60 s, and a call that sends only RTCP.

## The repetition at `9cbcccb`

On a 32-vCPU guest and the batched segment. I had written none of the code. The seeds were chosen in advance, and each ran once, one at a time. **Seed 802 failed.**

| Run | Steal time, CPU-seconds | Requests | RTP packets | Relay kill | Engine kill | Violations |
|---|---|---|---|---|---|---|
| Seed 801 | 48 | 38,046 | 789,851 | 45 ms | 43 ms | None |
| Seed 802 | 184 | 38,214 | 784,852 | 45 ms | **770 ms** | **P3: 520 gaps, 5 prompt offsets; 2 refusals** |
| Seed 803 | 4 | 36,625 | 763,506 | 45 ms | 49 ms | None |
| `--pauses`, seed 7 | 5 | 14,067 | 303,721 | | | None |

In seed 802, threads waited 40 to 127 ms for a CPU in two periods, of 5 and 8 s, and at no other time. Every violation lies in those. P1, P2 and P4 to P6 held.

- The longest gaps began before `engine_kill`. Audio sent 0.5 s before it took 644 ms in the median, against 3 ms a second earlier, and most was lost. I did not find which queue held it.
- The refusals came in `relay_kill_in_catch_up`, where the view had no standby for 760 ms; in the other seeds, for 420 and 360 ms. The documents permit such a refusal, but the incident allows none.

That fits the limit "P3 needs a host that runs its nodes", but is a correlation.

P1 to P6 have checks, and every incident that docs/guarantees.md names ran. Besides the exclusions listed there, the record does not show:
P3 at 12 M packets/s or for the last of 120,000 calls, since background calls are scaled and not judged; the priority of teardowns in a full request queue;
that a late heartbeat or one lost link causes no takeover, since the cuts allow a gap of 500 ms; operation without a guard; and the default idle timeout.

### Two changes to the checkers

I read both, and judged nine `FakeRun` cases with the lab's old and new checker.

**`83fdb44`, stale sessions: the old expectation was wrong.** A call whose engine still received its media counted as unaffected by that engine's crash.
The new checker still reports a recovery after 400 ms, and a gap when only the stale session's engine is killed. It is less strict in one case, because it does not test that the skipped session is stale.
If media moves over 100 ms after a real re-pin and the old session stays open, a later fault of the old engine excuses a gap (3 violations before, 1 now, for the late move itself).
And a kill within 100 ms of the stale session is still reported wrongly.

**`9899480`, two exemptions: both were too wide.** The simulation's new bound on a sequence step is nowhere above the old one. The lab splits a gap at silence in a subset of the old cases;
the commit adds no test for the excluded ones. Splitting less is not always stricter (990 violations before, 988 now), because of an older defect:
**`meets_deadline` accepts a gap that starts long before the fault.** An outage from 400 ms before a relay kill to 40 ms after it passes both versions.
The audit's checker allows 100 ms there. None of this is fixed yet.

## The repetition at `60d6aa7`

On a 32-vCPU guest. I had written none of the code. The seeds were chosen in advance, and each ran once, one at a time. All four passed.

| Run | Steal time, CPU-seconds | Requests | RTP packets | Relay kill | Engine kill | Violations |
|---|---|---|---|---|---|---|
| Seed 901 | 3.1 | 37,039 | 739,173 | 24 ms | 42 ms | None |
| Seed 902 | 2.9 | 36,409 | 760,784 | 24 ms | 44 ms | None |
| Seed 903 | 0.3 | 35,391 | 718,492 | 45 ms | 32 ms | None |
| `--pauses`, seed 9 | 0.2 | 14,752 | 304,143 | | | None |

Three incidents had gaps above 100 ms, all within their limits: `cut_active_to_segment`, 184 to 204 ms, and the 300 ms outages `segment_pause`, 305 to 310 ms, and `segment_restart`, 447 to 463 ms.
The longest gap during the random pauses was 10.6 s, which that mode allows. With so little steal time, these runs neither repeat nor explain the failure of seed 802.

The checker judges P1 to P6 on the recorded traffic. It does not judge:

- P3 at 12 M packets/s or for the last of 120,000 calls, since background calls are scaled and not judged.
- P5 at the engines and relays, and P6 as the engines see it. Epochs come from the client's frames. The total load is the relay's own report, and the independent sum covers only the client's calls.
- The priority of teardowns in a full request queue.
- That a late heartbeat or one lost link causes no takeover, since those incidents allow a gap of 500 ms. So does `forged_epochs`.
- Operation without a guard, the default idle timeout, and the other exclusions in docs/guarantees.md.
- ng forks, AF_XDP and the agent: each ng call has one pair of tags, the relays use the segment, and the engines are the lab's. So most changes since `7c83a67` are outside the audit.

### Test changes since `7c83a67`

No assertion was removed, and `tests/audit` is unchanged. Two changes are less strict:

- **`phone.py` skips SDP with port 0.** A test of a refused late offer needs that, but it applies to every SIP test. Such SDP used to fail "the virtual endpoint changed" in an established call.
  Now the phone keeps its old endpoint, so a wrongly rejected stream in a re-INVITE passes if the relay still forwards.
- **`ng_dialog_fuzzer.cpp` no longer combines `codec-mask-all` with `codec-strip-PCMU`.** It gained `final` and `provisional`, and its invariants are the same.

The test of `PomonaPacketLoss` is stricter, as the alert must now add two reasons to fire. The other edits move code or add cases.

## The audit of voters, recovery and the kernel path

I had written none of the product. The audit had no witness failure, no lossy link and no loss of every relay, did not notice a lost digit, and ran only on the
segment, whose built-in guard cannot be switched off. It gained 31 incidents, three checks, a query of each ended call after each incident, `--network xdp` and rtpengine.

Each run had eight vCPUs of a 32-vCPU guest, beside builds and other labs at a load average of 19 to 165. "All" is every incident once: about 1.5 M packets and 90,000 requests.
Every run is listed.

| Code | Network, background calls | Incidents, seed | Violations |
|---|---|---|---|
| `79ad174` | Segment, 300 | The two of `test_audit.py` | Fault 1; mistake a |
| `79ad174` | Segment, 12,000 | 26 new ones, 1 | Mistake b |
| `79ad174` | XDP, 4,000 | All, 2 | Faults 2 and 3; mistakes a, b and c |
| `9a41d01` | XDP, 600 | Pauses for 130 s, 3 | One stream that fits fault 1; mistake d |
| `9a41d01` | XDP with rtpengine, 0 | All, 4 | Fault 3; mistake c; one refusal while a new relay took over 0.6 s to open its port, at a load average of 160 |
| `a2a6d33` | Segment, 300 | The two of `test_audit.py` | None |
| `a2a6d33` | Segment, 30,000 | All, 5 | Fault 2; mistake a |
| `f614002` | Segment, 600 | Engine and relay restarts, 6 | None |
| `f614002` | Segment, 600 | Joint failures and relay restarts, 7 | Fault 4 |
| `f614002` | Segment, 600 | Pauses for 130 s, 8 | None |
| `9e5e0d7` | Segment, 30,000 | All, 5, after the fixes | None |
| `9e5e0d7` | XDP, 4,000 | All, 2, after the fixes | Mistake a |
| `9e5e0d7` | XDP, 600 | Pauses for 170 s, 10 | Open fault 5; 15 calls lost with their last copy |
| `9e5e0d7` | Segment, 120,000 | 29 new ones, a relay kill and an engine kill, 11 | Open fault 6 |
| `1f0858b` | Segment, 30,000 | All, 21 | None |
| `1f0858b` | XDP, 4,000 | All, 22 | Fault 3 again |
| `1f0858b` | XDP with rtpengine, 0 | All, 23 | None |

The last three ran at once, with new seeds, after the last change of the product. Their worst gaps were 42, 22 and 23 ms for a relay kill, 35, 29 and 40 ms for an engine kill,
24, 24 and 41 ms for the active with all of etcd, and 67, 142 and 142 ms for the active's host.

| | Fault | Evidence | Cause | Fix |
|---|---|---|---|---|
| 1 | P4: old audio followed newer audio | 15 streams, 350 ms old | An active that was paused for 285 ms won again two epochs later, and forwarded its queue. The rule that discards it needed a successor's MAC, which only a switchover still set | `0fa7bef` |
| 2 | P1: duplicates revived deleted calls, and detached live ones | 30 and 17 duplicates; one held call stayed silent for 82 s | Each engine's death copied all tombstones with new deadlines, and each merge restored every copy. Vacating an engine then took seconds, and a restart of all relays lost its tombstones | `634ab1a` |
| 3 | P3: junk silenced all calls on an XDP port | 98,000 datagrams/s cost 95% of all RTP for their 2 s | Junk filled the worker's queue, and only RTP was dropped at its limit | `4200c9f`, which is incomplete: one of three later runs still lost about 90% of the audio, with the same 250 ms of queueing and a gap of 1.3 s. Why the queue still fills was not traced |
| 4 | P4: a sequence step of 3,168 | Two calls on hold for 58 s, with a takeover every 2 to 3 s | No active lasted long enough to commit the silence | `cf730fe` |
| 5 | P1: an acknowledged ng answer was rolled back | One call had only its offer, 7.7 s later | The active had no standby and was paused, and so was one engine. The merge went on without them, evidently from a stale relay's copy | Open |
| 6 | P3: late and interrupted audio after recoveries | Once 1.28 s after the restart; gaps of 125 to 162 ms after five others; five incomplete digits | Not traced. The merge took 0.6 s, and the lab needs most of the eight vCPUs | Open |

The 15 calls were on three engines that stopped within 0.5 s of all three relays, and all six were restarted. I followed one of them through the run's later reports, in which the
client's re-INVITE created it anew. The other later reports fit that, but were not traced one by one.

Fault 2 needs a long history: a 50 s run of only engine and relay restarts passed. My first guess, that a replaced incarnation is never vacated, was wrong.

The audit's own mistakes:

- **a.** "One sender per epoch" predated the virtual MAC. A successor sends from its own MAC for 4 ms, kernel and worker change over 1 ms apart, and a restarted switch floods
  the engines' probes. An epoch may now have one other MAC, in its first 100 ms. With a virtual MAC, this check cannot tell two relays apart after that.
- **b.** An ng query derives `created` from the call's age, so it can differ by 1 s.
- **c.** Recovery was timed from when the restart was due. On XDP the new processes were up to 1 s later than that. It is now timed from when the last one exists.
- **d.** The client took a refused HTTP setup as final, although an earlier attempt was still inside a paused relay and was admitted later. It now deletes such a call, as the guarantees require.

### Trying the limits

One run on the segment at `f614002`, with seed 9, 600 background calls and one-off incidents that go beyond the guarantees' limits. It failed, as expected.

| Incident | Result |
|---|---|
| The active's media link loses 20%, 50% or 70% for 4 s | No handover. 68%, 95% and 99% of all audio was lost |
| An engine's does | It stayed up at 20% and 50%, and was declared down three times at 70%. Gaps of 171, 424 and 740 ms |
| All relays restart during a 4 s outage of the control network | No audio for 3.8 s; then the calls returned. One offer whose retry had been refused existed. Reads of unknown calls were still refused 1 s later |
| All relays and one of five engines reboot together | Calls were lost, as documented for that engine's, and duplicates revived deleted ones |

In the third, the client took a refused query of an abandoned call for its absence and reused its port, which the checker reported too. `reboots_without_etcd`, which
is in every round, stopped audio from the third reboot until etcd returned. Only the lossy link needs no second failure. The regular incidents treat a lossy media link as an
outage until it ends, so they do not fail on it.

One product change followed those runs: restarted counters now queue behind a waiting packet. At 1bdd53f, its author repeated the unchanged audit on the
segment (`--seed 77 --background-calls 30000`, 16 cores), and it passed. The XDP run was not repeated, and its `junk` failure stands.

## The audit of release 0.3.0

`8663bae8` is the release's last change of the product. Of that product I had written the wait of an update ([update-visibility.md](update-visibility.md)) and one check of `ctl wait`.
Each run had four vCPUs of a guest with a load average of 30 to 100, where the audit asks for six quiet ones. Steal time was below 2 CPU-seconds in each run of the first table.
The client kept 60 calls, direct and on engines, and 45 under random pauses. "All" is one round of 70 incidents. Settings are the defaults, except the idle timeout of 4 s.
Each seed ran once.

| Code | Network, engines | Incidents, seed | Calls | Requests | RTP packets | Relay kill | Engine kill | Violations |
|---|---|---|---|---|---|---|---|---|
| `8663bae8` | XDP, native | All, 56 | 4,697 | 40,761 | 674,536 | 51 ms | 32 ms | None |
| `8663bae8` | XDP, native, two groups | All, 51 | 4,823 | 42,038 | 731,342 | 130 ms | 60 ms | **221 gaps, 2 digits (1)** |
| `8663bae8` | XDP, rtpengine | All, 55 | 4,595 | 40,279 | 683,218 | 80 ms | 61 ms | **6 gaps (1)**; 32 packets (c) |
| `8663bae8` | Segment, reference, 6,000 background calls | All, 53 | 4,279 | 37,363 | 622,676 | 82 ms | 45 ms | None |
| `8663bae8` | Segment, reference, 600 background calls | Four schedules of pauses, 54 | 2,048 | 15,679 | 329,212 | | | None |
| `be5dbd4` to `8663bae8` | XDP, rtpengine | 13 steps of the upgrade, 52 | 865 | 7,203 | 133,702 | 32 ms | 62 ms | None |
| `9104f15d` | XDP, native, two groups | All, 41 | 4,992 | 43,646 | 746,755 | 131 ms | 51 ms | **10 swapped packets (2), 43 gaps (3)** |
| `9104f15d` | XDP, rtpengine | All, 43 | 4,760 | 41,582 | 699,348 | 31 ms | 50 ms | None |
| `9104f15d` | Segment, reference, 6,000 background calls | All, 42 | 4,500 | 39,082 | 648,829 | 81 ms | 25 ms | None |

No run lost a call outside the documented window of a power loss, revived one, misdelivered a packet or overloaded an engine. **No run with two groups passed.** Earlier runs, while I prepared these:

| Code | Run | Violations |
|---|---|---|
| `f3f15717` | XDP, native, two groups; all, seed 31; 4,852 calls | 25 gaps and 4 moves that lost more than one packet (1); 364 frames (d) |
| After `eff081a2` | XDP, native, two groups; 11 incidents | Mistakes a and b |
| After `1430d60b` | The upgrade, through the old lab's proxy; 13 steps | 61 gaps of up to 1.5 s (4); refusals that my client read into 0.2.0's warning about the flag `route` |
| The same | The upgrade with direct links; 628 calls | None |
| Up to `8663bae8` | `test_audit.py`, ten times | Gaps in three (1), at a load average above 100 |

| | Violation | Evidence | State |
|---|---|---|---|
| 1 | P3: gaps of streams that no fault affected; the examples are 100 to 400 ms. P4: two digits without their end | In each case a thread of the cluster waited 200 to 820 ms for a CPU at about that time. The digit that I traced fell into a takeover that no incident had caused | Fits the limit that P3 needs a host that runs its nodes. That is a correlation |
| 2 | P4: ten streams got their second packet before their first | The first arrived 19 ms after it was sent, and 1 ms behind the second, which took 0.1 to 0.5 ms. It was the first 20 ms of the run. Probably the kernel's forwarding overtook a frame that the worker had already transmitted | Open, not traced. Seen once |
| 3 | P3: audio returned up to 0.1 s late after all voters had rebooted | One relay opened its XDP port 0.7 s after the last process had started, and the group waited for its disk copy | Open. The other runs met that deadline |
| 4 | P3: one relay's crash stopped all audio until it returned | The witnesses voted over UDP, but had no TCP link and so no log. `ctl wait --voters 5` counted them all the same | The upgrade steps require that link. `ctl wait` now counts only voters that have the log |

The audit's own mistakes:

- **a.** It did not know that the first `delete` after a refused re-offer keeps the call. Fixed.
- **b.** It counted loss in planned work on a leg that had sent nothing since a power loss. Fixed.
- **c.** A setup was acknowledged within 1 ms of a power loss, and lost. Its duplicate created the call anew with the same ports, and the checker reported the new SSRC. Not fixed.
- **d.** On a lossy media network, a new active logged `virtual_mac_frozen` and sent from its own MAC, as documented, for about 0.3 s. The check took that for a second sender. Not fixed. The log's advice is wrong in that case.

The upgrade used a one-off driver that is not in the repository. It runs the audit's client and checker on the lab of `be5dbd4`, without `route`. It stops etcd, and then replaces the witnesses,
the standbys, the active and the five agents, and kills the new active. No step before the agents may lose a packet.

These runs do not cover:

- The guide's hosts, packages and TLS. The audit has the guide's three relays and two witnesses, but in a lab. `test_deployment.py` covers that layout with its own, smaller checks, and passed at `8663bae8`.
- Calls that enter through the second group, or faults in it. It only shared the engines and answered claims.
- Opaque streams, media commands, transcoding, recording, and more than 6,000 calls.
