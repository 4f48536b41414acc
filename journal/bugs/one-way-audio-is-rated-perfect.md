# One-way audio had a MOS of 4.4

**Found by** an independent tester, from a public bug report.

**Symptom.** An SBC received 25 of 100 packets, and each of its reports named the 25th as the highest. The call was rated without loss.

**Cause.** RFC 3550 counts loss only up to the highest packet received. The relay took all later packets to be on their way, however many there were.

**Fix.** If a report shows no more received packets than the previous one, the packets that were sent over 200 ms and a round trip before count as lost. So do two reports in a row without a block, if they are from the SSRC that sent the last one.

My first fix took every empty report for that evidence. An independent tester of the fixes saw that a BYE or feedback also begins with one, which would have rated a flawless call at 48% loss.
An empty report now counts only with nothing but SDES, and a copy of a report counts for nothing.

Bounding the distance of every report was rejected: an SBC that passes on the reports of a party behind it can lag by any amount, and so does every report while a new active has only a bound on the position.

**Remains.** An SBC that has never received a packet sends no block at all, like one that never reports. Its direction has no `sent_mos`.

**Tests.** `StatisticsTest.PacketsToAnSbcThatHasStoppedReceivingAreLost`, `CopiesAndEmptyReportsBetweenRegularOnesShowNoLoss`, `ReportsThatLagOrMeetAPauseOrAreFromAnotherSsrcShowNoLoss`.
