# Live calls were reaped unless an outage was proven

**Found by** an independent tester of fleets and probes, and by an independent reader of the code. Two of the cases were known issues.

**Symptom.** An outage of the path to an SBC deleted its calls if the idle timeout was below 13 s, if the outage began late in a silence, if the SBC answered no probe, or if the active had started during the outage.

**Cause.** `LegManager` reported a silent leg unless its SBC had answered before, and then not for 13 s.

**Fix.** A leg is idle only if its SBC was heard throughout the timeout and after it, by a probe or by the media of any leg on any worker. The probes scale with the idle timeout, and an expired leg asks for one.
Without that evidence, the call is muted at the idle timeout and reaped at the hold timeout. That answers both objections to [an earlier attempt](gateway-outage-reaps-calls.md): no call stays for good, and none keeps sending.

**Cost.** Reaping takes up to 1 s longer. The calls of an address that never answers, and the last stale calls of an SBC behind the gateway without ICMP, keep their capacity for the hold timeout.

**Tests.** `SbcOutageTest.ShortIdleTimeoutOutlastsAnOutage`, `OutageThatBeginsJustBeforeTheIdleTimeoutPostponesIt`, `LegOfAnSbcThatHasNeverAnsweredIsIdleOnlyAfterTheHoldTimeout`,
`SbcMonitorTest.MediaOfAnotherWorkersLegShowsThatAnSbcWithoutIcmpIsReachable` and `EndpointReuseTest.IdleCallOfAnUnreachableSbcIsMutedInsteadOfReaped`.
