# Three starts from disk stepped a timestamp by 607 ms

**Found by** the simulation: seed 17 of `--http-only` at commit 4fb29efb.

**Symptom.** A single voter booted, had its disk restored, and booted again, all within 230 ms. A stream that had sent only a digit in between then stepped by 886 ms, after 279 ms.

**Cause.** Media may go on for 200 ms after the last entry on a disk, so each start from disk moved the group time to at least 200 ms after that entry. With a right clock and a quick restart, the group time
gained the difference. One such gain fits into the 500 ms of P4, but the gains add up for a stream that sends no audio in between.

**Fix.** A clock that may be right is left alone, and the active waits with its media until those 200 ms are over. Only an evidently wrong clock is moved. The streams now also take that time, and not the election's, as the end of what their predecessor sent.

Appending the first entry with the later time would have made a successor wait too, but the waits then add up in the same way.

**Cost.** After a start from disk within 200 ms of the last entry, media and responses wait for the rest of that time.

**Test.** `RecoveryTest.QuickStartsFromDiskKeepTheGroupTimeAndDelayTheMedia`.
