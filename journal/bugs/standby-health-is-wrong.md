# A standby's reported health was wrong in three cases

**Found by** independent tests of the runbook and of the handover on a lossy link.

| Symptom | Fix | Test |
|---|---|---|
| The last voter reported `standby`, and its `/healthz` succeeded | It reports `table_lost`, as an unlisted relay does | `HandoverTest.StandbyThatIsTheLastVoterIsUnhealthy` |
| `ctl wait` counted a standby that reached one engine of four | It must reach as many as the active | `LossyLinkTest.StandbyThatReachesOnlySomeEnginesIsUnhealthy` |
| Under a loss that all nodes shared, every standby failed `/healthz` | Its loss counts only if the active has under a quarter of it, the ratio that a handover uses | `LossyLinkTest.StandbyIsHealthyUnderASharedLoss`, `StandbyWithItsOwnLossIsUnhealthy` |

**Cause.** The report used the standby's own health alone, without the voters or a comparison with the active.

**Cost.** A standby probes every 50 ms, so it can be unhealthy for about that long when an engine starts or fails.

`tests/system/regression/test_partial_faults.py` has a case on real processes.
