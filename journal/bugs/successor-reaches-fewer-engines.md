# A standby that reached only some engines became the active

**Found by** an independent test of the handover on a lossy link.

**Symptom.** One standby had lost its paths to two of three engines. When the active's link became lossy, it selected that standby over a faultless one,
and 16 of 36 calls were silent until the paths returned. A switchover or a crash could select it too.

**Cause.** Successors were compared by health alone, and a relay is healthy as long as one engine answers without loss.

**Fix.** Heartbeats carry the number of engines that have answered in the last 500 ms. It breaks ties in health, both in the active's choice and in the order of
candidates. An active that still forwards does not hand over to a standby with a lower number. A switchover waits for the number until its timeout and does not fail at
once, because a standby detects a new engine later than the active.

**Cost.** One field in the heartbeat. A switchover just after an engine's start can wait for the standby's next probe.

**The active's own paths.** A relay that was already active with only some engines in reach kept the role, and calls that did not fit on those were silent. It now makes a
switchover once a standby has reached more for 500 ms, so those calls are silent for about 1 s. It does so [only if it needs those engines](needless-engine-switchover.md).

**Tests.** `LossyLinkTest`: `LossyActiveSelectsTheStandbyThatReachesAllEngines`, `SwitchoverSelectsTheStandbyThatReachesAllEngines`,
`StandbyThatReachesAllEnginesWinsAfterACrash`, `ForwardingActiveStaysIfEveryStandbyReachesFewerEngines`, `ActiveThatReachesOnlySomeEnginesHandsOver`,
`ActiveStaysIfNoStandbyReachesMoreEngines`.

`tests/system/regression/test_partial_faults.py` has a case on real processes.
