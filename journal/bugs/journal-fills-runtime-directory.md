# A voter's own journal filled its runtime directory for good

**Found by** independent testers of the core and of the system's limits.

**Symptom.** After another program had held 6 of 23 MiB for 22 s, three followers stayed `disk_failed`, also across a restart, and no request was answered.
Without any fault, 57,000 ng calls filled the documented 100 MB, and the group then answered no teardown.

**Cause.** A compaction needs room for a second file. While it failed, the entries filled the rest, and only an active removed its current file. Nothing limited the table to what fits.
The documented size came from the lab, whose calls are from HTTP and have no dialogs.

**Fix.** A follower whose write and last compaction have both failed removes its file and writes the snapshot in its place. It does so only if the file is due for a compaction or obsolete, and the
disk copy has all of it, so a crash meanwhile loses nothing. The active refuses setups while the calls take half of its file system, so a snapshot always fits, and teardowns can commit. The documents have the sizes for ng.

Reserving the next snapshot's space with `fallocate` would double the use of the tmpfs at all times. A limit from the free space, instead of the total, would make an active refuse setups
beside another program's files, where it now hands over to a standby that has room.

**Cost.** In a directory that is too small for two snapshots, commits pause for each replacement, for at least 250 ms.

**Not covered.** A follower whose file system is smaller than the snapshot stays failed until it is enlarged. The active knows only its own size.

**Tests.** `JournalTest.FollowerThatHasFilledItsDirectoryReplacesItsFileOnceTheDiskCopyHasIt`, `SyncTest.SetupsAreRefusedWhileTheCallsTakeHalfOfTheRuntimeDirectory`.
