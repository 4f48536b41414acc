# The Spin model of the takeover

This model described the takeover through etcd. [Its successors](voter-and-merge-models.md) keep its log half.

## Problem

Rules 1 to 6 had been reviewed but not checked. They also treat a relay as one thread, while the real one has a heartbeat
thread and a control thread with a queue between them. Rule 4 said that a standby "stops granting and confirming" before
its compare-and-swap (CAS). Confirming is the control thread's job, so that would put a round trip between the threads,
and any stall of the control thread, on the takeover's critical path.

## Abstractions

`models/takeover.pml` was written before the implementation.

- No clocks. A lease ends no later than its grant, and every other step may be delayed forever. That one freedom covers
  pauses, crashes, cuts, false suspicions and a late CAS.
- One log entry, appended at any time, since the protocol never reads entries.
- The lease and the log are checked in separate runs over the same view protocol. Neither depends on the other's
  variables. The log run has no lease at all, so it also shows that durability does not depend on clocks.

| Property | View changes | Restarts | States | Time (busy machine) | Memory |
|---|---|---|---|---|---|
| Lease | 4 | 1 | 0.9 M | 5 s | 0.2 GB |
| Log | 4 | 0 | 2.3 M | 12 s | 0.4 GB |
| Log | 3 | 1 | 3.9 M | 18 s | 0.5 GB |
| Log | 4 | 1 | 17.5 M | 89 s | 2.1 GB |

None found an error. The first three run under ctest; the last is `models/check-model models/takeover.pml -DCHECK_LOG`.

## What it changed

The model did not break rules 1 to 6. It settled two questions about the threads:

- **"Stop confirming" is unnecessary**, and the model passes without it. Whatever a standby confirms is in its log, and it
  applies its whole log when it becomes active. The coordinator therefore sends the CAS without asking the control thread.
- **Rule 5 needs versions.** If the coordinator lists a follower on a progress report from before the control thread made
  it required, an entry can commit without it (`WITHOUT_RULE_5_PROGRESS_VERSION`). The coordinator discards every report
  that does not name its newest assignment.

Eleven variants each remove a rule or half of one. All fail within two view changes.

One was at first a false success: the variant without rule 3 reported "errors: 1" after 10 states, but no assertion had
failed; it sent to a full queue inside a `d_step`. The tests require the text "assertion violated".

## Not modelled

Liveness, switchover, health, snapshots, a store that loses data, and assignment queues longer than one. The seeded
simulation and the directed tests in `tests/failover` cover those.
