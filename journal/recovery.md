# Recovering the table from the engines

**This design is deleted.** Every listed voter now keeps the log in a journal, and engines store nothing: see [merge-removal.md](merge-removal.md).

## The problem

An active could evict its last standby and go on alone. If it then failed, the group started with an empty table, and the first
snapshot erased the copies that the evicted relays still held. A control link with 50% loss followed by a crash lost every call in
12 of 15 runs. A 100 ms pause of both standbys, a restarting standby and a restart of all relays did the same.

Forbidding that eviction would stop the group whenever its last standby dies. But every call already has a second process that
must live for it to have audio: its engine. So the engines became the store. [docs/recovery.md](../docs/recovery.md) has the rules.

## Decisions

**Standbys first, then the engine.** Sending to both at once would save a round trip. But engines would then hold uncommitted
anchors, which a later merge could prefer to the ones in use. Only the serial order was built; its cost is in the table below.

**Anchors wait for the engine even when a standby has them.** A second host is not enough if all relays restart: the engine's old
anchor would repeat sequence numbers.

**One wait per engine, not one per log entry.** Releasing entries in order would hold every call's anchors behind a dying engine for
its whole timeout. Only the flow table of an active without a standby waits for all engines.

**Anchors do not wait for an inventory.** After a takeover the inventories are delayed by 26 ms or more, because they take about
18 ms of the control thread at 120,000 calls. `Activate` and `InventoryRequest` are therefore separate messages, and mappings flow between them.

**Two revisions per rule.** With one, re-pinning a stale rule would make its description beat an acknowledged update that is reported late.

**A down engine's records stay valid until it is vacated.** The plan was never to adopt the sessions of an engine that was declared down.
But an active with a lossy link declares healthy engines down and then dies, which is the case this work is for.

**Calls resume together, not engine by engine.** A packet from the SBC proves that a leg's endpoint is right, but not that its anchor is.
An engine that has not learned of a move would resume the stream from before it. The price is 240 ms for all calls when an engine has
died too.

**An active whose only engines are on its own host goes on.** The simulation wanted it to stop, and found lost updates when it does not.
But three hosts that lose two would then have an outage that the previous release survived, and nothing distinguishes that from a partition.

**New calls wait at most 5 s for a missing engine**, and only if no relay had a table. Waiting for the whole tombstone lifetime would
close the last gap for delayed duplicates, at the cost of 32 s without new calls after a rack loses power. That was [done later](missing-copies.md).

## What the first version got wrong

It lost no call in the lab's fault scenarios, and passed the simulation's old faults. With the wider faults 87 of 600 seeds failed.
Those and the Spin model showed that:

- An active with no standby and no engine acknowledged writes.
- A relay's copy supplied a request's fingerprint without the deletion that it stood for, so the retry was answered as a duplicate.
- A merge without any report restarted the group's time, and timestamps stepped back.
- A backup given to an engine that had once been vacated was dropped, because the record's own revision was old.
- The newest roster could descend from a merge that had missed a vacated engine.
- Tombstones died with the one engine that held them.
- "Not found" was a wrong answer while an engine had yet to report.

The promise audit then found that the cure for lost tombstones was itself wrong. It copied them with new deadlines, and each merge restored
every copy, so they doubled with each engine failure and merge. Copying then took seconds, and a restart of all relays meanwhile lost the newest.

## Speed

All on the segment, with 120,000 calls and 12 M packets/s. The figures in this list are single runs on a shared machine.

- The first merge took 816 ms, and audio was back 1.20 s after the restart. Cache misses dominated, and the workers needed
  another 200 ms for the flow table.
- Decoding 32 records at a time with prefetches, passing commands to the workers during the merge, and freeing the reports later:
  605 to 700 ms, and 0.90 to 1.04 s. The three were not measured separately.
- Huge pages for the heap (`MALLOC_CONF=thp:always`): 493 against 605 ms, but 498 against 429 MiB. Not adopted.
- What remains is flat. `merge_benchmark` spends 74 to 83 ms on parsing and 351 to 382 ms on merging, of which about a third is page faults.
  Shrinking a rule from the 640-byte size class to 512 bytes did not change that.
- A standby that was 300 ms stale would have paid the same, and missed the 500 ms. With engines omitting what the relay has, and the
  merge leaving those rules in place, its gap was 260 ms. A check that skips the merge only if nothing has changed was written first and
  dropped for this.
- Keeping each ended call's key in the tombstone set raised the peak of `setup_rate` to 300 MiB. A queue of the last 65,536 replaced it.

On an idle 32-core machine, alternating with fba855c, three runs each. The newer commit, 0ad69d4, also has the voters, the links over two
networks and the position reports, so the differences are not this design's alone.

| | fba855c | 0ad69d4 |
|---|---|---|
| `steady_state` for 12 s: setup p50, ms | 0.30 / 0.33 / 0.32 | 0.68 / 0.67 / 0.69 |
| Setup p99, ms | 0.73 / 0.96 / 0.82 | 1.52 / 1.47 / 1.59 |
| Peak MiB | 209 / 210 / 203 | 255 / 255 / 254 |
| `setup_rate` for 10 s: setups/s | 50,031 | 50,031 |
| Setup p50, ms | 1.5 / 1.6 / 1.5 | 3.3 / 3.6 / 3.7 |
| Setup p99, ms | 2.4 / 2.7 / 2.6 | **42 / 51 / 52** |
| Peak MiB | 204 / 203 / 204 | 278 / 280 / 282 |
| All relays down for 1 s: worst gap less that second, ms | Calls lost | 806 / 743 / 872 |
| Its merge, ms | | 592 / 513 / 655 |
| Standbys paused for 300 ms, then the active dies: worst gap, ms | Calls lost | 199 / 202 / 199 |
| Its merge, ms | | 46 / 45 / 48 |

"Calls lost" was not measured again. The receipts alone, in one run each on the shared machine, gave a steady p50 of 0.40 ms and p99 of 0.91 ms,
and a `setup_rate` p99 of 5.3 ms with 210 MiB.

The p99 of `setup_rate` misses its 10 ms, and the cause is not established. Single runs of later commits on eight cores gave 11, 16 and 6.4 ms, and 47 ms
under a profiler. That profile shows the active's control thread 94% busy, with no function above 6%.
