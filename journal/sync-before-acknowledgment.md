# Sync before the acknowledgment

## Problem

Release 0.3.0 answered once every listed voter had the change in its tmpfs, and synced every 100 ms. A power loss of all voters
[lost acknowledged changes](bugs/power-loss-loses-acknowledged-changes.md). [journal-files.md](journal-files.md) had chosen that for setup latency, which was the wrong trade.

## Options

| Option | Verdict |
|---|---|
| Confirm an entry only after its sync | One index, but every anchor, re-pin and takeover would wait for the slowest listed disk, and a hung disk would need an eviction, which is itself a disk write |
| Wait for the active's own disk | Its disk may be the one that is lost, and a hung one would stop the group |
| **Hold only responses, until a quorum has synced** | Chosen. The slowest minority costs nothing, and commits are unchanged |
| Hold them in `JournalGate` | A teardown's response reaches it after the drain, and so possibly after a switchover, when no follower reports any more |

## Decisions

- **The storage carries the last entry with each version.** A list from versions to entries in the journal would grow without a bound while a disk hangs.
- **A switchover waits at most 7 ms for unsynced responses.** The first plan waited for the sync of the whole log, but audio is held meanwhile. The rest is redirected, like a response that waits for an engine.
- **A joint view lasts until both majorities have synced.** Otherwise an acknowledged change could be on removed voters only.
- **"Intact" is a stored flag.** A check at load time alone fails: a voter that loads a damaged copy writes an undamaged one, and a second power loss would then count it.
- **The copy's preamble holds the synced size.** Without it a torn write, which is normal, looks like damage. One dead voter and one torn copy would then have stopped a group of three until `ctl recover`.
  The preamble is written after the sync and reaches the disk with the next one, so it costs no further sync. Damage within the last sync can pass for a torn write; closing that needs two syncs per entry.
- **Without a quorum of intact copies, a start waits for all voters,** not only the listed ones. An unlisted voter may have been one of the three that synced a change.
- **Setups are refused from the age of the oldest committed, unsynced entry.** Counting from the append would blame the disks for a stalled follower.

One window remains. After `ctl recover` or a founding has lost changes, the journals may still have their flags, and the entries that mute the legs take one sync. A total power loss within that sync starts without the muting.
Holding the first commit for that sync would close it, but a majority with full disks would then have no audio at all.

A voter whose `state_directory` is missing or on a tmpfs still counts toward the quorum. Refusing it was planned, but the lab and many tests run that way, and a group of them would refuse every setup.

## Cost

Three relays, two witnesses, two engines and a Python client shared four cores, which were saturated in every run by other work too. All five state directories were on one virtual disk with ext4, so five
journals compete for it, and the figures overstate the cost on separate hosts with the same disk. Calls came over HTTP, and the runs alternated. Times are p50 / p99 / maximum in ms.

| Release | Steal | Direct setup, 200/s | Setup on an engine, 200/s | Pipelined setups/s | 20 clients, 62,000 calls or more | Their setups/s, of 2,000 |
|---|---|---|---|---|---|---|
| 0.3.0 | 0.0% | 0.79 / 3.0 / 4.3 | 1.46 / 6.5 / 14 | 26,831 | 4.0 / 24 / 62 | 1,987 |
| 0.3.0 | 0.0% | 1.39 / 5.0 / 7.2 | 2.13 / 7.7 / 8.0 | 15,913 | 6.9 / 22 / 46 | 1,964 |
| 0.3.0 | 0.0% | 0.88 / 2.9 / 5.6 | 1.67 / 4.0 / 4.6 | 24,583 | 3.5 / 17 / 44 | 1,986 |
| With syncs | 0.1% | 2.17 / 6.6 / 10 | 3.92 / 7.4 / 24 | 18,507 | 8.6 / 39 / 84 | 1,775 |
| With syncs | 0.9% | 3.13 / 9.1 / 13 | 5.26 / 14 / 26 | 17,089 | 10.3 / 58 / 186 | 1,402 |
| With syncs | 0.0% | 2.06 / 6.2 / 22 | 3.46 / 8.0 / 28 | 21,460 | 8.1 / 26 / 52 | 1,902 |
| With syncs, not counted | 3.3% | 1.96 / 6.6 / 8.2 | 4.59 / 9.6 / 55 | 22,562 | 9.0 / 30 / 84 | 1,706 |

By the medians, a direct setup takes 1.3 ms longer, one on an engine 2.3 ms, and the pipelined rate falls by a quarter. Each of the 20 clients waits for its response, so their rate follows the latency.
The output of one further run of 0.3.0 was lost. The new build also had the round's other fixes up to then.

Not tried: preallocating the copy, which saved a third of each sync in a microbenchmark, and syncing the next file less often during a compaction.
