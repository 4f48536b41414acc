# A drain just before a switchover cut the digits in progress

**Found by** an independent check of clients' records, in 10 of 13 upgrades of the active's host. SIGTERM to its relay and its agent put the re-pin and the switchover 10 ms apart.

**Cause.** The active continues a digit across a re-pin from its own state, and commits an anchor for it at the new engine's first packet. A successor that takes over before that
cannot tell under which timestamp the digit began, and drops its rest.

**Rejected.** Adding the digit to the final position report would need most of the digit mapper's state in that message, which can also be lost.

**Fix.** The active begins a switchover no sooner than 100 ms after its last re-pin, and moves no call meanwhile. The successor continues the drain.

**Cost.** Such a switchover, and the detection of an engine's failure during it, take up to 100 ms longer.

**Test.** `ClusterTest.SwitchoverWaitsUntilTheCallsThatADrainHasMovedHaveTheirAnchors`.
