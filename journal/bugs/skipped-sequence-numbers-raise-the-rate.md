# Skipped sequence numbers turned an outage into a step back

**Found by** a review of the code, after a real recovery of 4.7 s had a step of 2,605.

**Symptom.** After a sender had skipped 900 sequence numbers, a takeover of 100 ms stepped by 58, and an outage of 70 s by 35,619, which a receiver reads as a step back.

**Cause.** A checkpoint's rate was the mean of the sequence numbers since the previous one, up to 500 per second. A successor extrapolates it over the outage.

**Options.** The second was measured by the review, and the others were decided by argument.

| Option | Result |
|---|---|
| Count the packets sent | Needs a counter in the leg, which a successor lacks. With steady loss the rate is too low, and every stream needs further checkpoints |
| At most twice the nominal rate | A step of 997, but above the bound after 20 s |
| **At most the rate of the source's own timestamp step, or the nominal one** | No new state, because the fast path already stores that step |

**Cost.** A stream with continuous interleaved digits commits a checkpoint every few seconds.

**Tests.** `IrregularStream.SkippedSequenceNumbersDoNotRaiseTheStepAfterAnOutage`, and `SourceWithHalfTheSignaledPtimeNeedsNoFurtherCheckpoints` for the cost.
