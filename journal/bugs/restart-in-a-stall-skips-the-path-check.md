# A relay that restarted during a stall acknowledged a teardown without a probe

**Found by** the simulation: seed 17 of the episode `stalled_sbc_path`.

**Symptom.** Every relay restarted while the network held an SBC's packets. The next teardown was answered after 100 ms, and the held packets reached the port's next call.

**Cause.** The [path check](../drain-evidence.md) ended at once for a next hop without a MAC address, because this process had sent nothing there. Its predecessor had, and the stall also held the new process's ARP request.

**Fix.** Such a check waits for the ARP reply, and then for its probe, until 1.5 s after the process has started or its table was replaced. Only the active of a group's first epoch has no predecessor.
Waiting for 1.5 s after every takeover would also have delayed the teardowns of SBCs that a standby has known to be down for long.

**Cost.** In that 1.5 s, a teardown for an SBC that answers no ARP waits for its end.

**Test.** `SbcMonitorTest.PathCheckOfAnUnresolvedAddressWaitsForThePacketsOfAPredecessor`.
