# On slow disks, a switchover lost more audio than a crash

**Found by** an independent tester of the core.

**Symptom.** With syncs of 75 ms on every voter, `ctl switchover` lost packets and exited 0. The gap was 335 ms with syncs of 100 ms, and 1,220 ms with 400 ms, against 840 ms for a crash.

**Cause.** The lease ended before three syncs in a row: the active's accept, and the successor's prepare and accept. The successor holds frames for 200 ms.

**Fix.** The successor continues its predecessor's ballot, so one sync remains. The predecessor proposes nothing under a ballot after a view with another active, so the ballot still has one view per sequence. A grant counts only once the voter has synced the successor's epoch, because a restart would otherwise return it to the predecessor. `models/voters.pml` has the new step. An operator's switchover is cancelled unless an unchanged view has just been chosen within 150 ms.

**Rejected.** Only refusing the switchover would have left a shutdown, and a handover for a fault, at three syncs.

**Limit.** A shutdown with syncs of over 200 ms still loses packets: no relay may send between the end of one lease and the sync of the next view.

**Tests.** `SlowDiskTest.ShutdownOfTheActiveCostsOneSync`, `OperatorsSwitchoverCostsOneSyncOrIsCancelled`; the model test `inherited_ballot`.
