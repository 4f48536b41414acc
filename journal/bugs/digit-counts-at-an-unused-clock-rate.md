# A digit made the timestamps jump after a change of the clock rate

**Found by** seed 571 of the simulation: a step of 1,120 ms between two PCMU packets that were 431 ms apart.

**Cause.** The sender changed from 8 to 48 kHz during an outage, and all of its audio at 48 kHz expired while the new anchor waited for its commit.
A digit followed, and took its timestamp from that anchor. It thus counted the outage at a clock rate that the SBC had never seen, and later audio
had to follow the digit. Audio itself gets another anchor in that case.

**Fix.** Until audio has been sent at a higher clock rate, a digit does not lead the time that has elapsed at the previous one. It needs no further commit.

**Test.** `DigitDoesNotCountAnOutageAtAClockRateThatWasNeverUsed`.
