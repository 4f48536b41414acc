# Status, health checks and `ctl wait` report a healthy group during an outage

**Found by.** Independent tests of the operator's tools and of the core.

**Symptom.** An active without a lease, or a replaced one whose control thread hung, reported `serving`. `ctl wait`
passed while no standby had a media link, so the documented restart silenced every call. With every rtpengine dead, all
engines were `up` and no alert fired. A switchover to one relay got 200 although another took over.

**Cause.** Each report used one thread's part of the state. The table marks no engine down while all are silent, because
the relay's own link may be at fault.

**Fix.** `serving` requires the active role and a recent lease, in the status, the metrics and `/healthz` alike. The
status lists unhealthy standbys, which fail `/healthz` and do not count for `ctl wait`; that also requires a quorum
without the active. The active reports an engine as down after 1 s without media progress, whatever the table says, and
PomonaNoEngine fires if none is up. A switchover compares the new active with the requested one.

**Tests.** `StatusReport.*`, `Ctl.WaitRequiresAStandbyThatCouldTakeOver`,
`Operations.HealthCheckFailsWithoutALiveEngineAndOnAStandbyThatCannotForward`, `EngineStatusTest.*`,
`tests/relay/alerts_test.yml`.
