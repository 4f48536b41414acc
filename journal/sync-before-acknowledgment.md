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
