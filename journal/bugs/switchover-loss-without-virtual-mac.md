# Without the virtual MAC, a switchover lost packets

**Found by** an independent load test: 7 of 60 switchovers with `media.virtual_mac = false` lost one packet on several streams.

**Cause.** An engine's host took the successor's ARP announcement before its agent got the first probe. In between, it sent packets of the old epoch
straight to the successor, which accepted those only from a peer's MAC.

**Fix.** After a switchover, such a packet is also accepted if it arrived after the activation. The same test then lost nothing in 51 switchovers.

**Test.** `FencingTest.AcceptsAnEnginePacketOfThePreviousEpochThatFollowsTheAnnouncement`.
