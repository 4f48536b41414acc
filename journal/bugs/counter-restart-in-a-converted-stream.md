# A restart of the counters cost a converted stream 200 ms

**Found by** an independent tester of media.

**Symptom.** A sender that stepped back by 50 sequence numbers and 1 s, or by 10 sequence numbers with any timestamp, lost nine or ten packets if the engine regrouped or transcoded its stream.

**Cause.** `InputSequencer` took up to 48,000 ticks for lateness, which is 6 s at 8 kHz, and ignored the timestamp within 16 sequence numbers.

**Fix.** Audio whose timestamp is not within the last 500 ms, at its own clock rate, is kept until the next packet. If that is its successor, both are delivered as a restart, as in the relay.
Lowering the limit alone would have played every single very late copy.

**Cost.** The first packet after such a restart waits one ptime. A step back by exactly one sequence number loses that packet.

**Tests.** `IrregularSenderTest.CountersThatRestartJustBehindThemselvesLoseNoAudio`, `RecentCopiesAndOneVeryLateCopyAreNoRestart`.
