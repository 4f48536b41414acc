# The path checks of one dead SBC blocked the proxy

**Found by** an independent tester of the fixes, in the first version of the [path check](../drain-evidence.md).

**Symptom.** An SBC whose media address was down reused ten just-freed ports per second. Each offer waited 2 s and held a Kamailio worker, so a healthy SBC's INVITEs took 1.5 s after 8 s.

**Cause.** Each check waited for its own timeout, until the SBC had been silent for 35 s. That timeout also equaled the proxy's.

**Fix.** The timeout is 1.5 s, and counts from the first unanswered probe.

**Cost.** A stall of 1.5 to 2 s is no longer covered.

**Test.** `SbcOutageTest.OnlyTheFirstPathCheckOfAnUnreachableSbcWaitsForTheTimeout`.
