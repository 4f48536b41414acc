# A backup that looks newer than the live view

etcd and its record of the voters have since been replaced by [static voters](static-voters.md).

## Problem

Views are ordered by epoch and sequence number. Both start again when etcd, all relays and all engines lose their state, as in
a reinstallation. If a backup from before that was restored later, its view looked newer and named only dead incarnations, so a
healthy group dropped all its calls. The [random failover test](promise-audit.md#restoring-etcd-among-random-faults) found it in 4 of
4,000 seeds, and at first it was only documented.

## Options

| Option | Outcome |
|---|---|
| Overwrite a newer view whose members have all ended | Rejected on paper. A relay that was paused and evicted sees the same evidence after the others restart, and would serve a stale table |
| Overwrite it while holding a lease | Rejected on paper. A sole active always has a lease, so it would undo an operator's recovery on the other side of a partition |
| Give each line of views an origin, and overwrite any other origin | Rejected on paper. Two relays that reach etcd but not each other would overwrite each other for ever |
| **An origin, and no action on the store's word alone** | Built |

A newer stored view of another origin is neither adopted nor overwritten. To the rest of the protocol that is an unreachable
store, which is already safe. If the view is real, a peer names it in a heartbeat, and it is adopted as before. If all its members
are heard as new incarnations, it is overwritten.

A relay that restarts during the restore has no view to compare with, and would have adopted the backup and spread it. So a relay
without a view reads etcd only once it has heard all peers, or after 300 ms.

## What went wrong

The first version waited 1 s instead of 300 ms, which delayed an operator's recovery; an existing test caught that. It also
overwrote the unrelated view without waiting for its members. The random test passed in spite of that, because its backup never has
a running member, and only the directed test failed.

900 seeds pass with restores of an unrelated backup among the other faults, and 900 with ordinary restores.

A view without an origin counts as related to any other, so that relays of 0.1.0 can share a group with later ones.
