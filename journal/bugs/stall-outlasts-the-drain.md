# A stall that had just begun outlasted the drain

**Found by** a run on separate machines, and reproduced by an independent tester of the promises with a delay of 300 ms.

**Symptom.** A deleted call's last packets reached the next call on its SBC port, after that call's response.

**Cause.** `ResponseQueue` fixed a drain's deadline at its start, from earlier samples. Round trips above 1 s, and those of echo requests on the link, gave no sample at all.

**Fix.** A drain also waits for the reply to a probe that follows its last packet. [drain-evidence.md](../drain-evidence.md) has the options.

**Cost.** A teardown for an SBC that has just become unreachable takes up to 1.5 s. An SBC with few legs gets one echo request per teardown from each relay, at most 20 per second. One without ICMP costs up to 10 ARP frames per second.

**Tests.** `SbcOutageTest.PathCheck*`, `EndpointReuseTest.StalledPathDelaysOnlyTheResponsesForItsEndpoints` and `NewActiveWaitsForThePathOfItsPredecessorsTeardown`.
