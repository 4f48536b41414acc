# ARP can take a silent engine's address (open)

**Found by** a review of the documented limits.

**Symptom.** Once an engine has answered no probe for 200 ms, any host on the media network can claim its address and receive its frames.

**Cause.** ARP is not authenticated, and a relay must follow an engine whose interface was replaced.

**Failed attempt.** Keeping a verified MAC for an hour closes this, but the relay then does not follow an engine to a new interface
(`FollowsAnEngineToAnotherMacOnlyAfterItsProbeRepliesStop`).

**Not fixed.** Probing a new MAC first does not help, because the other host can forward the probe. A MAC inside the authenticated reply does not cover
an engine behind a gateway, and the other host could still take the engine's MAC on the switch. Only port security and ARP inspection on the switch close both.

**Test.** `FencingTest.KnownIssueArpTakesTheAddressOfAnEngineWithoutARecentProbeReply`.
