# A drain during a digit exceeded one ptime

**Found** by a review that compared the fault tests with those of release 0.1.0. The simulation's limit for a drain had been
raised from 20 to 21 ms. It is 20 ms again.

**Symptom.** Seeds 936, 977, 1272, 1305 and 1506 of the first 1,750 with `--episode drain` have a gap of 20.04 to 20.37 ms.

**Cause.** The call moves during a digit that replaces its audio. The new engine's first packet repeats the latest duration and is
dropped as a duplicate, so only its second starts the commit of its anchor, and waits for it. The digit's durations and the sequence numbers have no hole.

**Rejected.** Sending an event packet before the commit could double the digit at a takeover. Starting the commit with any duplicate
would let a late packet of another source replace the digit's anchor.

**Fix.** After a re-pin no packet of an earlier source arrives, so that objection does not apply. A packet that then repeats the latest duration in time continues the digit, and is sent.
It was first kept as a limit, but then 3 of 100 seeds failed once another change had shifted their schedules.

**Test.** `DigitKeyTest.NewEngineThatRepeatsTheLatestDurationDelaysNoLaterPacket`.
