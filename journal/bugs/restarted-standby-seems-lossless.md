# A standby's restart during a shared loss caused a handover

**Found by** an independent test of the handover on a lossy link.

**Symptom.** While every engine's link lost 10%, the active handed over to a standby that had just restarted, in 2 of 3 restarts.

**Cause.** A new process's loss estimate starts at 0, and stayed under a quarter of the active's for longer than the 500 ms that the active waits.

**Fix.** The active ignores the estimate of a standby that appeared during the current loss, for that standby's first 3 s.

**Cost.** A handover from a lossy active comes up to 3 s later if a standby has just started.

**Test.** `LossyLinkTest.RestartOfAStandbyDuringASharedLossMovesNothing`.
