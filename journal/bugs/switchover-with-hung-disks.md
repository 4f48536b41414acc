# A switchover with hung disks on a majority silenced every call

**Found by** an independent tester of the core.

**Symptom.** The disks of three voters had hung for 10 s. `ctl switchover` ended the active's lease, and no view could be chosen until the disks returned.

**Cause.** The lease ends when the successor's view is proposed, and nothing had shown that a majority could sync it.

**Fix.** The active first has an unchanged view chosen, under its lease. If that takes longer than the switchover's timeout, the switchover is cancelled with `cause=votes_not_synced`. Refusing on a reported disk error was rejected: the report takes up to 2 s, and a full disk can still store a vote. A switchover to a standby that is not connected to a majority is refused too.

**Cost.** A switchover starts one round trip and one sync later, and loses no audio meanwhile. One on [slow disks](switchover-on-slow-disks.md) is now cancelled, unless the active is shutting down.

**Limit.** Disks that hang between the two views still stop the group.

**Tests.** `StatusTest.SwitchoverIsCancelledIfTheDisksOfAMajorityHang`, `SwitchoverToAStandbyWithoutAQuorumIsRefused`.
