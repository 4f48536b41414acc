# Spin models of the voters and the merge

etcd and its record of the voters have since been replaced by [static voters](static-voters.md).

## Problem

The election among voters and the recovery of the table had one review on paper. Both depend on rare orders of events,
such as a reboot between two replies, which a random simulation reaches seldom or never.

## The models

They were written from the rules of the implementation, while it was being written. As in [the first model](spin-model.md),
there are no clocks, and any step may be delayed forever. Times are CPU seconds on a shared machine, compilation included.

| Test | Model | Bounds | States | Time | Rules with a counterexample |
|---|---|---|---|---|---|
| `register` | `voters.pml` | 3 voters, 2 proposers, 3 ballots, an eviction or a handover | 0.93 M | 6 s | 11 |
| `reconfiguration` | `voters.pml` | 2 ballots, 2 records, 1 reboot | 0.78 M | 6 s | 6 |
| `cold_start` | `voters.pml` | 1 ballot, 1 record, 3 reboots | 0.04 M | 2 s | |
| `challenge` | `voters.pml` | 2 ballots, 2 records, no witnesses | 0.33 M | 3 s | 5 |
| `standbys` | `standbys.pml` | 3 relays, 2 view changes, 1 restart | 0.53 M | 4 s | 6 |
| `merge` | `merge.pml` | 1 call, 2 engines, a stale copy, 5 revisions, 2 merges | 1.13 M | 3 s | 13 |

Larger searches were run once, without an error: 2 records with 2 reboots (2.5 M states), 2 ballots with 3 reboots (3.3 M), and a
merge with 6 revisions (9.1 M).

At first a grant could expire at any step, and the register took 7.8 M states and 35 s. A longer lease is always the worse case, so
a grant now expires only in the step that needs it to. Together with ending a prepare at its first quorum, that gave 0.93 M states.

## What they changed

Most of these came from reading the rules in order to model them. Spin then confirmed each as a counterexample. Those marked * were
found by the search itself.

| Counterexample | Rule |
|---|---|
| An active is paused and replaced, and the two voters that know it reboot. It then finds only its own view, and resumes the old epoch | An uncertain read always starts a new epoch, above the reserved range |
| A relay retries its own unchosen recovery view, finds itself listed, and skips the merge | The retry keeps the cause |
| The lease of an old voter set outlasts the first grant in the new one, after which a candidate no longer asks the old set | A new ballot caps the remaining lease |
| The record that replaces a challenged set is itself unchallenged, and revives the old active's lease | A record confirms a lease only if it lists that lease's set |
| A relay waives its right to challenge, reboots, and challenges | A waiver belongs to the incarnation that the set names |
| * A challenger holds a lease under the set that it replaces, and is then replaced in the new set | A challenge also ends the challenger's lease |
| A stale rule survives an incomplete merge, and then outranks the silent engine's acknowledged update | Signaling is ranked by the record's own revision |
| * A merge hears only a vacated engine and uses it again. The next hears only the other, and discards the first one's new calls | Vacating has a revision, and covers only what came before |
| * A vacated engine returns and stores the backup of an old call, which the next merge discards | The engine's revision is compared, not the record's |
| * The newest roster descends from a stale one, lacks a vacate record, and a deleted call sends | Vacate records are merged from all rosters |

One group of counterexamples was false for a while. The challenge variants used other bounds than the search that had passed, and at those
bounds the complete model failed too. `add_model_tests` now takes the bounds once, for both. That failure was the sixth row.

## What the merge cannot know

`merge.pml` makes two exceptions. In both, every listed relay is lost, and every node that knows better is silent during the merge.

- If the tombstone of a deleted call has expired, a copy that is older than the deletion brings the call back into the table. It sends
  nothing, because its SBC never confirms it, and the idle timeout removes it.
- If two successive merges hear disjoint sets of nodes, and the first used an engine that the second believes vacated, the second takes
  itself for complete. No acknowledged call is lost, but it restores its own older state of a call.

## Not modeled

Liveness, restoring etcd from a backup, and conflicts between two calls over an endpoint or a slot. The simulation covers those.
