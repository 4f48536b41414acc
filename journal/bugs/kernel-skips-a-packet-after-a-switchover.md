# With forwarding in the kernel, a switchover lost a packet

**Found by** an independent test of planned maintenance, with an SBC that sends packets in pairs.

**Symptom.** About one stream in 130 lost its first packet of the new epoch.

**Cause.** That packet took the detour through the previous active, and the next one overtook it. The XDP program accepts a gap before a stream's first packet, as it
must after a crash, so it sent the later packet and the earlier one was dropped as late.

**Fix.** A state that comes from a final report is marked as exact. The program then leaves a packet after a gap to the worker, which waits for the missing one.

**Cost.** None for streams that arrive in order.

**Test.** `PositionTest.ExportedStateSkipsNoPacketAfterASwitchover`.
