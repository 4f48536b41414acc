# A source's step back at a takeover reached the SBC

**Found by** independent tests of release fba855c. A source that restarted its sequence numbers after a hold with a switchover stepped by -399, and one that
set its clock back during a takeover by -180 ms.

**Cause.** A new active trusted the first packet of the anchored source.

**Fix.** It now compares that packet with the reported position: see [stream-positions.md](../stream-positions.md). Both cases pass on the real system.

**Tests.** `PositionTest.SequenceRestartAfterAHoldWithATakeoverIsNotForwarded` and `TimestampStepBackDuringATakeoverIsNotForwarded`.

## Still open: a step of 3,000 after 40 s without an active

If the stream's engine is gone too, the successor must assume that its predecessor sent until the election. The first test of this, with etcd paused for 60 s,
now steps by 1,277. Two ways to close the rest were considered, and neither was built.

| Option | Objection |
|---|---|
| A window that ends 2,400 packets after its commit | 5,000 commits per second at 240,000 legs, and all audio would stop when nothing can commit for 48 s |
| Each voter reports when its last grant ended | It needs a proof across changes of the voter set, and a mistake would step back instead of forward |

`StreamLimit.SequenceStepAfterASlowElectionIsAtMost950AndThePacketsOfTheOutage` asserts the bound, and `KnownIssueSequenceStepReaches3000AfterAMinuteWithoutAnActive` shows the fault.
