# Answers while a merge lacks a copy

**This design is deleted,** with the merge. A new active has the whole log before it answers, so no copy can be missing: see [merge-removal.md](merge-removal.md).

## The problem

A merge cannot wait for a silent engine, which may be dead, so it goes on after 240 ms. It then answered requests as if its table were
complete. The promise audit saw an acknowledged ng answer rolled back. The simulation had been narrowed around related cases, and
100,000 seeds at 358a857 still had these:

| Seed | Fault | Cause |
|---|---|---|
| 21962 | A deleted call returned | Late copies were merged one by one. What one knew of ended calls and vacated engines was forgotten before the next |
| 29752 | The same | The teardown's tombstone expired before the wait for the engine did |
| 47453 | The same | An ng offer was refused without being executed, so no tombstone stopped its delayed copy. No merge was involved |
| 55358 | A stream lost its anchor | The call's former engine reported 27 µs before its current one |
| 60375 | "Unknown call-id" | It was a repeated offer, not an answer. Its fingerprint had survived, and its unacknowledged call had not |

## Decisions

**Audio goes on, and answers wait.** [docs/recovery.md](../docs/recovery.md) lists what is refused. This reverses
the earlier choice to admit new calls after 5 s. The price is up to 32 s without ordinary new calls, and up to 5 minutes without
re-INVITEs for one engine's calls, if the engine and a relay are really gone and the engine does not restart.

**One silent host costs nothing.** Without this exception, the loss of a host that had just evicted its standbys would pay that price.
The roster therefore says which engines are on the active's host.

**Emergency setups are noted on every engine.** I first planned to admit all setups tentatively, and to settle conflicts when the late
copy arrives, by which of the two calls had received media. That cannot be decided for a ringing call, so it was not built. Noting
every setup on all engines would multiply the messages of the setup path.

**Markers are tombstones with a longer deadline.** They then reach snapshots, engines and later merges with no new message. The
tombstone queue moves such a key to its back, or it would keep all later keys in memory for 5 minutes.

**Late times are converted, and the clock never steps.** The clock used to step forward to a late engine's. A step back is impossible
once a new stream has an anchor, and a step forward expires tombstones. A copy that took over 50 ms to arrive is requested again, since
that delay would be the error of the conversion.

**A detached leg no longer outranks an update.** Detaching gave a stale rule a new revision, so the engine's later description lost
against it. That fits the audit's rollback, but that run was not traced. Stale rules are now compared by version.

## What went wrong

Merging late copies together holds them for up to 100 ms. A shared engine gave its quota to another group in that time, and two of 1,500
`chaotic_restart` seeds exceeded its capacity. A late call now keeps its pin only within the engine's quota. In the same
100 ms, a table that had no copy yet gave a new call the virtual port of a late one. It now refuses setups until that copy is merged.

## The simulation

It again sends duplicates of emergency setups after a merge, and no longer excuses a copy that is silent for 32 s or refusals in shared pools.
Wall clocks differ by up to a year. `standbys.pml` is checked with three view changes and a restart (3.9 M states, 20 s), and with four
without one (2.3 M, 13 s). `merge.pml` does not model the refusals.

One fault remains from [wider-simulation.md](wider-simulation.md): a standby that takes over uses anchors that their engines have not yet stored.
