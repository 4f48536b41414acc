# A successor that is shut down during a switchover loses the forwarded frames (open)

**Found by** an independent test that checked its record of packets against the promises.

**Symptom.** The successor got SIGTERM 7 to 11 ms after the start of a switchover, as when two hosts are stopped at once. In 11 of 17 runs, 1 to 17 streams lost one packet, once two.

**Cause.** The active evicts a leaving standby at once, and cancels the switchover although it has already forwarded frames to it.

**Not fixed, and no fix was tried.** The successor could complete the switchover and then hand over itself. But in one run a successor that did so 9 ms later also lost packets, for an unknown reason.

**Tests.** `LeavingSuccessorTest`: `ShutdownDuringTheSwitchoverLosesAtMostTwoPacketsInARow`, `ShutdownAfterTheSwitchoverLosesNoPacket`.
