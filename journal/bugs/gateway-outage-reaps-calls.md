# An outage of the gateway deleted every call

**Found by** an independent test of the operator's tools.

**Symptom.** The router in front of the SBCs was down for longer than the idle timeout. The active reported `partial_media`, and reaped
12 of 12 calls, although the SBC kept sending. A router that changed its MAC without an announcement cost 5 s of audio.

**Cause.** Only a dead media link restarted the idle timers. The gateway was polled only at its known MAC.

**Fix.** While the gateway has not answered for 500 ms, the idle timers of the legs behind it restart. After a miss, it is polled by broadcast.

**Cost.** Those calls are not reaped while the gateway is down, nor if it falls silent that long within each idle timeout.

**Fixed later.** No relay saw an outage beyond the gateway, or of an on-link SBC's link, until it [probed the SBCs](../sbc-probes.md).

An attempt restarted the idle timers while no leg at all received media. That kept the call in this test, but failed `ReportsALegOnlyAfterItsIdleTimeout`: the last calls of a group,
or all calls of its only SBC after a crash, were never reaped, and kept sending to its ports. It would also miss the outage of one SBC among several. A fix needs a probe that the SBC itself answers.

**Tests.** `GatewayOutageRestartsOnlyTheIdleTimersOfTheLegsBehindIt`, `AsksASilentGatewayByBroadcastBecauseItsMacMayHaveChanged`.
