# An engine's outage counted as loss on the SBC's path

**Found by** an independent tester of media.

**Symptom.** With the only engine down for 3 s, the record had 30% loss from the SBC, and a MOS of 2.1.

**Cause.** The packets of an unpinned leg were dropped before they were counted.

**Fix.** They are counted first, as blocked packets are.

**Test.** `StatisticsTest.PacketsDuringAnEngineOutageCountAsReceived`.
