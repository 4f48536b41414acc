# A drain during a digit can exceed one ptime (a limit)

**Found** by a review that compared the fault tests with those of release 0.1.0. The simulation's limit for a drain had been
raised from 20 to 21 ms. It is 20 ms again.

**Symptom.** Seeds 936, 977, 1272, 1305 and 1506 of the first 1,750 with `--episode drain` have a gap of 20.04 to 20.37 ms.

**Cause.** The call moves during a digit that replaces its audio. The new engine's first packet repeats the latest duration and is
dropped as a duplicate, so only its second starts the commit of its anchor, and waits for it. The digit's durations and the sequence numbers have no hole.

**Not fixed.** Sending an event packet before the commit could double the digit at a takeover. Starting the commit with the duplicate
would let any late packet of another source replace the digit's anchor.

**Test.** `DrainDuringADigitDelaysItsNextPacketByAtMostOneCommit`.
