# A burst of more than 20 packets doubles digits

**Found by.** An independent test of the [fix for bursts](bursts-into-a-transcoder.md).

**Symptom.** After a network delay of 500 or 900 ms, half of the transcoded calls had repeated or reordered digits.

**Cause.** `InputQueue` held 20 packets. It sent the excess without an interval, and rtpengine's threads swapped them.

**Fix.** A ready call queues 200 packets, which is 1 s of both parties at a ptime of 10 ms. A call in setup still keeps
20. The cost: the last packet of such a burst waits about 2 ms for each one before it.

**Tests.** `InputQueue.SeparatesAllPacketsOfTheLongestBurstOfBothParties`.

On an overloaded host, digits were still wrong: see [the overtaken event](overtaken-event-doubles-digit.md).
