# A rolling restart reset the RTCP totals and quality of calls

**Found by** an independent tester of media.

**Symptom.** After the runbook's rolling restart, 17 to 20 of 20 records had no RTCP packets and no `sent_mos`. They also had a `measured_since`, although their RTP totals were complete.

**Cause.** A leg's quality reaches the standbys after each RTCP packet, and otherwise every 5 s. A relay that had run for less took over without it.

**Options.** These were decided by argument.

| Option | Objection |
|---|---|
| Send all copies to each new subscriber | It subscribes before it has loaded its legs. After a takeover every standby is new, so the burst would add to the gap |
| Send them in every final report | A copy has 96 bytes, and a position with its totals 56, so every switchover would stop for longer |
| **Send them after the final report, if a subscriber is under 6 s old** | Only those switchovers pay. That cost is not measured at peak load |

**Remains.** A relay that takes over from a crashed one within 5 s of its own start can still lack them.

**Tests.** `PositionExchangeTest.SwitchoverGivesANewStandbyTheQuality`, `ClusterTest.SwitchoverToARestartedRelayKeepsTheQualityOfCalls`.
