# Thousands of reverts in one log entry aborted the active

**Found by** a review of the earlier fixes, with a unit test.

**Symptom.** A new active inherited 4,000 tentative updates of 4 KB calls that no engine decided. All timed out in one poll, the entry exceeded 15 MiB, and the relay aborted. Its successor inherited the same changes.

**Cause.** The producers of commands counted requests or commands, and not bytes. Reverts and playback reports were not counted at all. The suspension of all legs after an outage took 7 bytes per leg in one entry, which is full at 2.2 million legs.

**Fix.** Each producer starts another entry at 1 MiB or 4,096 commands. The reverts that do not fit wait for the next poll, each with the end of its undo record.
The suspension must stay in one entry, so at feature level 2 it is a bitmap, of at most 2 MiB.

The same review found that the commands for a hung worker piled up without limit. The relay now exits if 256 MiB more wait for a worker that takes none, as the watchdog would make it after 30 s.

**Cost.** A new log command. While a relay of release 0.3.0 is in the group, the limit of 2.2 million legs remains.

**Tests.** `EntrySizeTest`, `CommandBacklog.OnlyAWorkerThatTakesNoCommandEndsTheProcess`.
