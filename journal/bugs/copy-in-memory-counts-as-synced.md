# A voter without a disk counted toward the synced majority

**Found by** the review that proposed [the sync before each acknowledgment](../sync-before-acknowledgment.md).

**Symptom.** Two of five voters had no `state_directory`, or one on a tmpfs. They confirmed each sync at once, so a response needed only one disk, which need not be that of a voter whom a recovery reads.

**Cause.** A confirmation did not say what it was synced to.

**Fix.** It says so, by the directory's file system. Without a majority of disks, an entry must be on the disk of every listed voter that has one.
If the voters in memory leave no majority with a disk, they count as before: after a power loss, that group has no majority with a vote either. Each such voter logs `state_in_memory`.

**Options.**

| Option | Why not |
|---|---|
| Refuse to start without a disk | Release 0.3.0 documents such voters, and its lab keeps all state on a tmpfs. They could not be upgraded host by host |
| Wait for every listed disk even if they are a minority | `ctl recover` would then find each change. But one hung disk would stop a group that has no automatic recovery to lose |
| Never count such a voter | With three disks, one crash would stop all requests. Without any, none would be answered |

**Cost.** If the disks are a bare majority, one hung disk stops responses.

**Tests.** `SyncTest.CopyInMemoryReplacesNoDiskThatARecoveryWouldRead`, and the two that follow it.
