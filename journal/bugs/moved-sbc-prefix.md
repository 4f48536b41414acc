# Moving an SBC to another group broke its calls, and misdelivered

**Found by** independent tests of the core and of the runbook's procedure.

**Symptom.** After the reload, every update of the SBC's calls got `wrong_group`. And when the SBC reused the port of a call whose
teardown was lost, it received the streams of both groups.

**Cause.** An update checked the owner of addresses that the call already had. A group detaches only the legs in its own table.

**Fix.** A call may keep naming addresses of the group that now owns one of its endpoints. When the prefixes change, the active makes each leg on
a foreign address wait for a packet from its SBC, which the leg of an ended call never gets.

**Cost.** Such a leg loses audio until its SBC's next RTP or RTCP packet.

**Still open.** A teardown that is lost after the reload leaves a leg that sends until the idle timeout. The old group cannot tell that from
silence, and groups have no channel to each other.

**Tests.** `EndpointReuseTest.CallOfAMovedSbcCanBeUpdated`, `LegOfAMovedSbcWaitsForItsNextPacket` and
`KnownIssueLegWhoseTeardownIsLostAfterTheMoveKeepsSending`.
