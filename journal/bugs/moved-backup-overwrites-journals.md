# One host's restored backup overwrote four good journals

**Found by** independent testers of the core and of the operator's tools. A relay's directories were copied with `cp -a` under load, and later put back with `mv`. That relay
was elected with its old log, and 184 of 206 calls were lost.

**Cause.** A restored file was recognized by its change time alone. The stamp's deadline is up to 50 ms ahead, so a copy of a busy journal is within the
deadline of the stamp that is copied with it. Renaming a directory changes no file's time. The vote file had the same gap, for 50 ms after each write.

**Fix.** A file beside the stamp names the current and the next journal by inode number and birth time, and the vote's page names its own file. A copy has other values.

**Rejected.** The identity of the stamp itself: a backup made of hard links shares the stamp, and keeps a journal that a compaction has replaced. Comparing the birth time with the
deadline, which needs no stored value: file times advance once per timer tick, so a copy within 4 ms of a write would pass. The device number: it can change at a reboot, and would then
discard every vote.

**Formats.** The stamp's deadline has a plus sign, which says that the identities are current, and the last 8 bytes of the vote's page are no longer 0. Release 0.3.0 reads both, and
removes both when it writes. Files without them are accepted, so a backup that was taken under that release is still recognized only by its time.

**A wrong first version** put the identities on a second line of the stamp. An independent tester rolled four voters back: release 0.3.0 cannot parse that line and never truncates the file, so it
discarded its journal at every start, and 5 of 30 calls were lost in a crash of all voters.

**Tests.** `JournalFilesTest.Release03ReadsTheStampAndMayReplaceTheJournal`, `JournalFilesTest.BackupOfABusyJournalThatIsMovedIntoPlaceIsNotTakenForTheJournal` and `VoteFileTest.CopyFromJustAfterAWriteKeepsOnlyItsEpoch`.
