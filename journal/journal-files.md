# The journal's files

[voter-journals.md](voter-journals.md) has the protocol, and [docs/recovery.md](../docs/recovery.md) the behavior. This file is about the bytes.

## Problem

A voter must have an entry in a file before it confirms it, at 50,000 setups/s, on the thread that also re-pins calls. The file must be replaced as it grows, and reach a disk,
and none of that may delay audio. After a restart the voter must know whether the file still has everything that it confirmed. And after all relays restart, 120,000 calls must
have audio within 500 ms; the merge took 870.

## Decisions

**The journal follows the log.** The first sketch had the replica call append, truncate and restart, each with an error path. Instead the journal compares the log's term ends with
its own, as a sender does with a follower's, writes the difference, and returns how far it got. A full file system, a failed snapshot and a log that has restarted are then one state: the file
does not match, and the next compaction replaces it.

**A voter has one journal.** After a reboot it loads its disk copy as its state, under a new identifier. The protocol therefore knows no second source: "lost" means that the identifier
differs from the listed one, and "the newest copy" is the highest log position. A copy that was synced at exit could keep its identifier, but then a restored backup would too.

**The file states its own size.** With checksums alone, a file that was cut at a record boundary looks like one whose writer was killed, and the voter would stay listed without confirmed entries.
So each append is followed by a second write of 16 bytes, with the size. What lies beyond it was never confirmed, and anything wrong before it is damage.

**A restored file is recognized by its change time,** as the vote file is. The deadline is in a file of its own and is written before the append, at most 40 times a second. Written after
the append, a kill between the two writes would make an intact journal look restored, and a signal is most often delivered at the end of a system call.

**Compaction uses the live table.**

| Option | Result |
|---|---|
| A thread that loads the journal into a table of its own; not built | Doubles the table's memory, and costs a whole load per compaction |
| `fork`; not built | Copying the page tables stalls every thread, and copy-on-write faults would then hit the workers |
| The snapshot that followers get, one chunk per 2 ms | No new code in the table. 460 chunks at 120,000 calls |

Entries go to both files during a compaction. Appending them afterwards from the retained log was simpler, but at saturation more than its 16 MiB pass in the second that a snapshot takes, so it would never finish.

**The copier also copies the next file while it grows.** Otherwise each rename would be followed by one write and sync of 30 MB. That would break the bound of 100 ms, stall a single voter's responses, and
queue in front of a takeover's two vote syncs. It also closes replaced files, because freeing their pages takes milliseconds.

**What a full runtime directory does depends on the role.**

| Option | Result |
|---|---|
| Everybody drops the file and goes on from memory | Audio never waits, but the hosts of a group fill up together, and acknowledged calls would then be in no journal |
| Everybody stops confirming | A group of one voter would commit no anchor, so new streams would be silent |
| **A follower stops confirming; the active drops its file** | The active's responses wait for its journal, so nothing is acknowledged that a restart would lose. A majority of full directories still stops commits |

**One voter syncs before the response, not before the commit.** Anchors and pins wait for commits, so a sync there would put the disk into the audio path.

## Loading

The journal of 120,000 calls had 30.3 MB of snapshot and 7.0 MB of entries. All figures in this table are CPU time of the control thread, from `perf`, on a machine whose other cores were saturated.

| Step | ms |
|---|---|
| First version, with about 40 ms of work after the load | 490 |
| `mmap` instead of `read` into new memory | 376 |
| Parsing on three other threads | 271 |

Of the 376 ms, protobuf took 104, the table 83, the kernel's page faults 52, `malloc` 35 and the checksums 22. No function had over 8%, so there was nothing local to fix. Parsing needs no table, so it moved.
The checksums stay in front of it, because a call that does not parse is fatal. With all of that on three busy cores, the helper threads gained no wall time: 453 to 515 ms, against 454 to 509.

The target of 500 ms is not shown. Four runs of `scenarios/restart_all_relays.toml` had 16 to 23% of steal time, so none counts. The active's load took 459 ms before the parsing moved, and 650, 417 and 428 ms
after that, with the direct calls' longer parsing. The worst stream resumed 0.9 s, 7.6 s, 1.5 s and 1.0 s after the restart; in those runs the lab also lost 7 to 52% of its packets outside the fault.
A fifth, at a twentieth of the packet rate and 20% of steal time, loaded in 569 ms and had a worst gap of 2.7 s after the restart. Why the last streams trail the load is not traced.

Not tried: huge pages for the table, which would change the memory use of every relay; a faster checksum, which needs another library; forwarding while the load runs, which would use rules that later entries change.

## Wrong guesses

- **Refusing setups in front of the controller.** It seemed the cheapest place while the journal fails. But such a refusal logs no tombstone, so a delayed copy of a refused ng offer created the call on the successor, after the proxy had
  deleted it. The simulation found that within 300 seeds. It also refused the repetition of an acknowledged setup. The refusal is now made where `no_standby` is.
- **A journal of a later format should stop the process,** as a vote does. It is loaded on a thread that serves other groups, and the vote file already refuses such a downgrade. It is now just not loaded.
- **A file that cannot be read is lost.** For one voter, a wrong owner after a manual start would have ended every call and then overwritten the only copy. A file that does not open now stops the start.
- **The scope is all of `[virtual_endpoints]`.** That would have ended all calls at an increase of `address_count`, which the merge survived.
- **A lost change affects one request.** In 96 total power losses under the audit, a lost setup came back from its duplicate with other ports, a lost update failed the next `If-Match`, and a lost answer made the following
  `delete` end only the offer. No packet reached another call.

## Costs that remain

At 2,000 setups/s a snapshot follows about every 8 s, so each voter writes some 5 MB/s, or 0.4 TB a day, by calculation. A disk copy with snapshots of its own, less often, would cut that to a third.

A witness reads a disk copy on the thread that follows all of its groups, so a hung disk after a reboot delays each of them.
