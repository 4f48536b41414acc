# Moving an SBC to another group broke its calls, and misdelivered

**Found by** independent tests of the core and of the runbook's procedure.

**Symptom.** After the reload, every update of the SBC's calls got `wrong_group`. And when the SBC reused the port of a call whose
teardown was lost, it received the streams of both groups.

**Cause.** An update checked the owner of addresses that the call already had. A group detaches only the legs in its own table.

**Fix.** A call may keep naming addresses of the group that now owns one of its endpoints. When the prefixes change, the active makes each leg on
a foreign address wait for a packet from its SBC, which the leg of an ended call never gets.

**Cost.** Such a leg loses audio until its SBC's next RTP or RTCP packet.

**Replaced.** A teardown that was lost after the reload left a leg that sent until the idle timeout. [Claims](../endpoint-claims.md) end that, and mute no leg.
The wait remains only between groups without an `address`.

**Tests.** `EndpointReuseTest.CallOfAMovedSbcCanBeUpdated`, `LegOfAMovedSbcWaitsForItsNextPacket` and
`FleetTest.LegWhoseTeardownIsLostAfterTheMoveStopsSending`.
