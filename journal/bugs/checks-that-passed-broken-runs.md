# The lab and the audit passed runs that broke promises

**Found by** an independent audit of the project's own checks.

**Cause.** The checks and fault generators were written beside the product, and shared its assumptions.

| Symptom | Fix | Test |
|---|---|---|
| The lab always ran a guard, which users do not get by default | `cluster.guard` defaults to false | `system/test_faults.py` runs without one |
| A fault with `max_recovery_ms = 0` could lose packets, and a restarted relay never had to rejoin | Both are violations | `test_affected_stream_and_missing_standby_exit_with_1` |
| Packets of an old epoch were excused for 50 ms, and so was every lost digit of an affected stream | Only injected reordering excuses an old epoch; digits are judged one by one | `verdict/packet_test.cpp` |
| Generated loss ended at 2%, and only unlisted relays restarted | The generator and the audit draw up to 70% loss, one-way cuts, a degradation before a crash, and restarts of any relays | `scenarios/faults`; the audit's `compound_incidents.py` |
| A refusal just after the end of a run was outside a window that lasted until the end | Such a window covers it | `verdict/call_test.cpp` |
| A datagram of 60,000 bytes crashed the segment | The TAP port transmits when its batch is full | `test_client_namespace_survives_large_datagrams_and_a_segment_restart` |

**Still open.** With `--hosts` the segment acts as a guard, because it cannot check a lease on another machine's clock. The scenarios in `benchmarks/fleet` lengthen the timers.

## Checks and promises that were loosened after a failing run

I had written none of these. I read the current checkers, and the commits' descriptions in [code-review.md](../code-review.md).

| Commits | Change | Verdict |
|---|---|---|
| 2e94edf | P1 needed a listed standby | **Restored**: the condition is gone, and the audit restarts all relays |
| 6124187, 635d754 | P3 needs hosts that run their nodes | Right: a stopped switch forwards nothing. No checker excuses a stall |
| 253234c, b62ba79, 9864f33 | P3 excludes saturated workers, and over 100,000 legs | **Open bugs**, not assumptions: admission could refuse such load. No checker excuses either |
| b13127c, b41c00f, e66abc7 | A digit can be heard twice | **Restored** in all three checkers. The remaining limit is a copy that equals a sender's replay |
| 67b46e4 | The simulation accepts a sequence step of 3,000 after a long outage | **Open bug**, with an expected failure in `JointFailure`. The lab and the audit reject such a step |
| 6ecd5c9 | A silent stream could lose a packet | **Restored**: guarantees.md no longer has the limit |
| 68bf80c, eeeee3c | Conditions on restoring etcd | They changed a promise and no check; guarantees.md states what remains |
| 2b3e345 | Fleet runs use longer timers | **Weaker.** Repeating them needs several machines |
| e063f36 | The audit resolves addresses before it drops ARP | Right: a host that gets no ARP at all cannot reach a new address, whatever the relay does |
| 25f7010, bd5eed8, 22b9933 | A scaled stream may lose a packet at a later failover | Right: the excuse spans 100 ms, which a full-rate stream is allowed too |
| 23fe961, 83fdb44 | Silence ends a gap; a scaled call's first 100 ms and stale sessions are excused | Right: nothing was due in the silence, and 100 ms is within P3 |
| 62326d4, 709ff80 | The lab's links drop old frames | Right for P2's stated bound on delay. So the lab cannot show a slower path |
| 21c8409, bddfe5d | An unanswered request may take effect or not; no duplicates outlive the tombstone | Right: all later responses must agree with one outcome |
| bf93524, d6e236d | The simulation accepts a setup retried after its tombstone, and a refusal with only the reserve free | Right: that setup was never acknowledged, and the reserve requires the refusal |
| a832959, fda67c6 | A large re-pin gets 60 ms instead of 15 | Right: it is a wait and far below P3. The assertion on ordering is the same |
| 9667ef5, fba855c | A status request is retried while a relay starts | Right: only connection errors, within the same timeout |

## Tests that changed after fba855c

| Change | Verdict |
|---|---|
| The audit's `voter_majority` had half the outage; `created` could differ by 1 s | Both are **restored** |
| The audit could not tell two relays in one epoch apart, since both use the virtual MAC | Weaker. **Restored** from the relays' logs: each epoch has one takeover |
| No test required a saturated link to stay up | Weaker. **Restored** for the echo-based check, on the mock port |
| rtpengine's refusal is tested with iLBC over ng instead of AMR-WB over HTTP | As strict: both directions, the reason and the call count. rtpengine now encodes AMR-WB. Prompts and recordings still test its refusals over HTTP |
| `pause_witnesses` replaces a cut of etcd in four tests, and cuts etcd too | As strict: the tests need a view that cannot change, and either would change it. The limits are the same |
| A fast clock may gain 160 ms instead of 150 | Right: each of two corrections comes at the first packet beyond 60 ms, which is at 80. P4 allows 500 |
| `recover` may take 1 s longer | Follows from the veto period; the margin is still 10 ms |
| An undecodable record is overwritten; admission stops one unit earlier; an earlier fork is restored unconfirmed; a new kernel guard passes media | Each asserted a bug. The new expectations are exact |
| A late packet of the previous source is 20 ms older | As strict: the original packet is still sent, and the exact count excludes it |
| The octet count after a takeover; `a=ptime` toward rtpengine; the largest unfragmented ng reply | Stricter, or as exact |
| A pool must keep one engine for 3 s of a call that crashes engines, not 5 s | **Weaker**, because isolated calls now wait for a bounded time. The original case remains as an expected failure |
| The dialog fuzzer no longer requires that an answer connects its sender | **Weaker**, and the old rule was wrong for late answers. `ng/random_flow_test.cpp` checks the connection, but only for valid SIP flows |

The test of a late standby failed once on a stalled host. It slept, selected the relay by name, and had one second to spare. It now waits for the new process, and runs
for 10 s. `RequiresAStandbyFiveSecondsAfterItsRelayIsAvailable` checks the exact limit.
