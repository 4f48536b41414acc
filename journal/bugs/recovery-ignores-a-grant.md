# `ctl recover` ignored the grant of a voter with a failed disk

**Found by** an independent tester of the operator's tools, by reading the code.

**Symptom.** In the protocol's simulation, a relay that was cut off from all voters but one was recovered into a second active, although that voter showed a running lease. The documents say that the command is then refused.

**Cause.** The check skipped every voter that could not write its vote. Such a voter still renews its grant.

**Fix.** The check skips only silent voters.

**Test.** `GroupTest.RecoveryFailsWhileAVoterWithAFailedDiskGrantsALease`.
