# A wrong wall clock after a reboot of all voters

**Found by** a review of the code, and by an independent tester of the core.

**Symptom.** With the clock one hour behind, timestamps stepped back by 440 to 470 ms. One hour ahead, sequence numbers stepped by -16,049, and a call that had been deleted 9 s earlier returned.
With a clock before 2020, the next ordinary takeover moved the group time by 47 years.

**Cause.** The wall clock gave the length of the outage without a bound. A clock that was behind resumed at the last entry, up to 1 s before the last packet. Heartbeats clamp a negative group time, so standbys learned a wrong one.

**Fix.** The log gets an entry every 100 ms while there are calls. After a start from disk, an outage of less than 200 ms or over 5 minutes counts as 200 ms. If the clock is evidently wrong, the legs wait
for their SBCs as after a long outage. The coordinator's clock starts at 0 instead of a negative time, and the log's offset makes up the rest.

The first plan kept one entry per second and a margin of 2 s. With a right clock and a fast restart, timestamps then lead by the rest of the margin: even 400 ms failed 174 of 300 `power_loss` seeds, whose
checker allows 500 ms. 200 ms passes all. Renewing the tombstones and capping the steps instead would have needed a new log command, and left each call's age wrong by the clock's error.

**Cost.** Ten entries and syncs per second in a quiet group with calls. After a true outage of over 5 minutes, the age of a call that is still in the table lacks the outage.

**Tests.** `RecoveryTest.GroupTimeDoesNotStepBackWithTheWallClock`, `RecoveryTest.WallClockThatIsFarAheadEndsNoTombstoneAndCountsAsALongOutage`,
`JournalTest.GroupTimeSurvivesATakeoverAfterABootWithAWallClockThatIsYearsBehind`.
