# Every voter keeps the log

This replaces the merge of [recovery.md](recovery.md) and [missing-copies.md](missing-copies.md), and builds on [static-voters.md](static-voters.md).

## Problem

A commit needed only the active and the standbys that it had not evicted, which could be none. Engines stored their calls' rules to cover that, so the write quorum was "the active and any one
engine". A relay that won an epoch unlisted had to merge fragments of unknown completeness. Fifteen expected-to-fail tests came from that, among them lost calls and counters that stepped back, and
their impossibility arguments held only because of that quorum. The code was guessing one fact: who has the whole table.

## Options

| Option | Result |
|---|---|
| A file on each relay; not built | Removes most triggers and no code: an active that evicts its standbys and then dies still needs the merge |
| Each rule on two engines; not built | Adds one fault to each case, and keeps the merge |
| Raft's commit on any majority; not built | A dead follower would never delay a commit. But no relay would be known to have the log, so every takeover would have to compare logs and might fetch, and release 0.2.0 could not take part |
| A witness without a table, to which the active sends snapshots; not built | It saves the witness's memory, but the active would serialize the table for each witness: 130 ms per 120,000 calls, at every compaction |
| **The view lists a majority of journals, and a commit waits for all of them** | An ordinary takeover is unchanged. A dead witness now delays commits as a dead standby does |

## Decisions

**All voters that keep up are listed, not only a majority.** With three relays listed, the active's crash would leave two, and the first commit would wait for a witness to be listed: a third sync on every
takeover. With all five listed, the voters that elect a relay are a listed majority, so the takeover's view drops the dead ones itself. The price is that a commit waits for four followers.

**The standbys stay in the view, by process.** The first plan was to replace them by the journals. But a restarted relay has the log long before it has its engines, and release 0.2.0 drops the new field and refuses a
witness among the standbys. An empty list of journals now means "as in 0.2.0", so the upgrade needs no further code.

**A restarted process stays listed only if the majority needs it.** Otherwise it is evicted at once. Commits would wait for its load, which takes longer than the lag timeout.

**The source of the log is chosen after the election.** The election knows nothing of journals beyond a rank. The winner is a follower until it has the log, so the controller has no state for a fetch, and the
fetch is the ordinary catch-up with the roles reversed.

**No timeout leads to a start from disk.** The first design waited 1 s for a listed journal. That discards the journal of a voter that is only paused (`all_listed_are_lost` in the model). So after a power loss of every host,
one that never returns needs `ctl recover`.

**A founding empties the list.** The latest view that the founders know may be older than one that was chosen and lost, so its list proves nothing. The newest log of all founders has every committed entry if any
listed journal is intact, but nobody can tell, and the legs wait for a source packet.

**A witness follows log messages, not its own vote.** An accepted view may never be chosen, and a later ballot can bring the older one back. A log message comes only from the winner of a chosen view.

**The group's clock comes with the log.** The merge took it from the engines. Restarting it from a wall clock would move every anchor by the difference between two hosts. Each `Append` now carries the time, and each journal
stores the offset from its host's clocks.

## What the first model missed

| Gap | Found by | Fix |
|---|---|---|
| The model let a voter remember the epoch across a restart. A real one could serve a fetch, restart, hear only the old active, and confirm an entry that the winner lacks | Reading the code against the model | The journal stores the epoch (`epoch_is_stored`) |
| After a start from disk, the heartbeat thread listed the new journal before the control thread had logged that changes may be lost. A restart in between would have served the log as whole | The first power loss of a simulated group of one voter | `Progress::has_begun_epoch` (`loss_is_logged_before_listing`) |
| An unlisted winner kept the dead active listed, and evicted it only after a further timeout: 68 ms without service, against a test's limit of 60 | An existing test | A voter that has been silent since before the epoch is evicted at once |
| Voters that had lost their votes founded epoch 1 again while their journals were loading, so pin tokens and SSRCs repeated | The simulation | A journal with an entry of the winner's epoch ends that epoch before it serves. Waiting for the loads before the founding was rejected: a witness opens a journal only once a promise has bound it to the group |
| Commits can now wait for as long as a needed voter has no link. After 79 s a refusal left whose tombstone had expired, and a retransmitted offer created the call after its deletion | The simulation | A response that has waited for half the tombstone lifetime leaves the outcome open |
| A source that could not store the epoch ignored the fetch, also after its journal was repaired | A unit test | It holds the messages instead |
| A listed follower that is receiving a snapshot has no table. The old rule, that its snapshot must first be committed, would deadlock the replacement of a dead voter | The design review | Its journal keeps the previous state, which it loads again if it wins or is asked for the log |

## Numbers

`setup_benchmark` with 120,000 calls and 50,000 setups and teardowns per virtual second, changed to count thread CPU time and to use real journal files. Three alternating runs on a busy machine, in µs per call:

| | Without a journal | With it, compaction included |
|---|---|---|
| Active, with one follower | 9.8, 10.0, 9.5 | 11.1, 11.1, 9.9 |
| Standby | 4.4, 4.5, 4.3 | 5.6, 5.5, 5.0 |

So a standby pays 16 to 26% more. It writes each entry's bytes as they arrived, and parses them only to apply them.

In virtual time and without the syncs, a dead standby or witness stalls commits for under 26 ms. A relay that was evicted serves 18 ms after the active's crash, with a fetch of the missing entries and a second view.

A witness and an engine that crash together, as on one host, cost no more audio than before, because the two timeouts run side by side. The worst gaps of three alternating lab runs, with 400 calls on the
shared-memory segment and a busy machine:

| Crash | Worst gap, ms |
|---|---|
| Witness and engine, with journals | 40, 41, 42 |
| Witness and engine, release 0.2.0 | 42, 41, 41 |
| Engine alone, with journals | 81, 41, 40. The first was not investigated |

`models/journal.pml` has 0.5 M states with three voters, two faults and two changes of the list, and a counterexample without each of twelve rules. With three faults and three changes it has 2.8 M. With five voters
the search was stopped after 34 M states without an error, so it proves nothing for them.
