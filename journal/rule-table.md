# One rule table, applied before commit

## Problem

The active must decide on request N+1 (which port, which engine, is it a duplicate) before request N has committed, or
setups cost one round trip each. Nothing may take effect before commit. The whole relay has 256 MiB at 120,000 calls.

## Options

Only the third was built; the first two were rejected on paper.

| Option | Why or why not |
|---|---|
| A committed table and a speculative copy | About 50 MB more, and every command is applied twice |
| A committed table and an overlay of pending changes | Every lookup (identifier, endpoint, free port, engine load) needs a second implementation |
| One table, changed at append; effects are withheld | No extra memory. A deposed active may hold entries that never commit |

The cost of the third is that such a relay cannot undo, and needs a snapshot. That happens after a pause or partition,
when it is usually far behind anyway. Followers apply at commit, so a surviving standby never needs one.

It also made reads simple: every response rides on the next log entry, even an empty one. There is no lease check on the
read path, and a zombie's answers simply never commit.

## Snapshots without a stall

Copying 120,000 rules, or even their reference counts, takes the control thread away for milliseconds, and ten times as
long at ten times the size. The snapshot therefore copies nothing at first. It walks the slots as the follower's window
allows, and the table tells it before changing a rule that it has not reached; it encodes the old state then. The port
and tombstone queues are made of shared blocks, so their copy is a few hundred pointers. The hash tables have 256 shards
each for the same reason: a rehash touches 1/256 of the entries.

## The drain interval

The first plan was 20 ms. The lab's `impair` reorders by holding a packet for 40 ms, and scheduling stalls reach 23 ms, so
a teardown acknowledged after 20 ms would be overtaken on a network that is merely bad. It is 100 ms. That is free for
HTTP, whose clients pipeline, but it would block a Kamailio worker for 100 ms per BYE. So an ng `delete` is answered at
commit, and the wait moves to a later setup that names the same endpoint, which is the only request that needs it.

## Mistakes

| Mistake | Found by | Fix |
|---|---|---|
| Detaching one leg re-indexed the whole rule, which moved its other leg behind the new holder. A two-leg call that reused both endpoints of another detached only one, and got the other call's audio | The simulation's first run: 138 of 200 seeds failed, nearly all with this | Remove only that leg from the index |
| The reserve was cached per probe round. For up to 3 ms after a drain began, admission subtracted the drained engine twice and refused calls with 99% of the pool free | 5 of 4,000 seeds | Compute it per setup |
| Reconciliation compared pin tokens only, so an update that committed just before a takeover never reached the engine | Review while writing the engine library | The inventory carries versions |
| The record of a dead engine was erased only when its successor got quota, which in a full shared pool may be never | The simulation's liveness check | Erase it when the name registers again |
