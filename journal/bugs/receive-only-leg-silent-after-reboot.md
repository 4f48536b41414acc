# A leg that only receives stayed silent after a reboot of all voters

**Found by** an independent tester of the core.

**Symptom.** After an orderly shutdown and reboot of every voter, a `recvonly` leg whose SBC sends no RTCP got 0 packets/s for good, in 4 of 4 runs. A group of one voter did the same.

**Cause.** Every start from disk counted as one that may lack a teardown, so every leg waited for a packet from its SBC.

**Fix.** Each journal records whether it is intact. If a quorum is, the newest log has every acknowledged change, and no leg waits.

**Not fixed in a fleet.** A group answers another group's claim at the commit, which a power loss can undo. A prototype without the muting misdelivered there in seed 292 of `power_loss`.

**Tests.** `RecoveryTest.PowerLossKeepsAcknowledgedChangesAndMutesNoLeg`, `JournalTest.JournalThatHasLostSyncedEntriesIsNotIntactAfterAFurtherPowerLoss`,
`JournalFilesTest.LoadTellsATornEndOfTheDiskCopyFromALostOne`.
