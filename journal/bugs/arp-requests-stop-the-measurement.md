# An SBC's own ARP requests stopped the measurement of its round trip

**Found by** an independent tester of fleets and probes.

**Symptom.** An SBC on the link with a round trip of 500 ms asked for an absent host every 3 s. After 42 s a teardown took 0.12 s, and 5 of 5 new calls got audio of the deleted ones.

**Cause.** Every ARP frame of a neighbor postponed its refresh, so the relay never sent a request, and the last sample expired. The round trips of echo requests on the link were discarded.

**Fix.** Only a reply to this relay postpones the refresh, and every echo reply is a sample. The drain also [checks the path](../drain-evidence.md).

**Cost.** An SBC on the link that pauses for up to 1 s now usually gives a sample, and so has longer drains for 35 s.

**Tests.** `ArpTest.RequestsOfANeighborDoNotPostponeItsRefresh`, `SbcMonitorTest.ReportsTheRoundTripOfAnEchoOnTheLink`.
