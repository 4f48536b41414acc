# A switchover within a digit lost one of its packets

**Found by** the simulation's `switchover` episode: 41 of 2,500 seeds.

**Causes.** For a stream that the relay times, the successor has the exact sequence offset but no timestamp offset. It used the stale timestamp offset to
decide that audio had overtaken the digit, and it ignored the sequence offset, so it inserted events that it could have mapped. It also sent the first packet
that it saw of an inserted digit at once, although an earlier one might follow.

**Fix.** Use the sequence offset and not the timestamp offset. The first packet that a new active sees from the middle of an inserted digit waits 10 ms.

**Tests.** `SwitchoverWithinADigitLosesNoPacketOfASourceWithAFastClock`, `SwitchoverLosesNoReorderedPacketOfAnInsertedDigit`. The episode then passed 1,000 of 1,000 seeds, and later 499 of 500.

**Still open.** That seed switched over 5 ms after a new anchor, and its next two packets were reordered. The successor probably lacked the final report:
`SwitchoverWithoutAFinalReportLosesAtMostTheOvertakenOneOfItsFirstPackets` has the same symptom.
