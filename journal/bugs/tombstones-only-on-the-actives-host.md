# A repeated delete ended a live call after a merge

**Found by** an independent check of clients' records under faults. Both standbys were down, and then the active's host. After the merge, a
repeat of the `delete` for a rejected re-INVITE ended 6 of 18 calls.

**Cause.** When the last standby left, the rules of the active's own engine got backups on another host, but that engine's tombstones did not.
The merge restored the calls without them, and took the duplicate for a new request.

**Fix.** The tombstones are then sent to the engine that holds the backups, as they are when an engine goes down.

**Cost.** 8 bytes per tombstone on one engine for up to 32 s, each time a group with a local engine loses its last standby.

**Test.** `SharedHostMergeTest.ActiveWithoutAStandbyKeepsItsOwnHostsTombstonesOnAnotherHost`.
