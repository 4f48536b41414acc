# Streams of a late copy stepped by over 3,000

**Found by** the simulation, in seed 4978.

**Symptom.** After 80 s without an active, a stream's sequence number advanced by 4,444, although its engine had survived.

**Cause.** An engine's first probe replies say when it stopped sending, and the workers then stop the windows of its legs there. They did that once.
The legs of an engine that missed the merge arrive after those replies, so their windows covered the whole outage.

**Fix.** A worker also applies the outage to a mapping that it gets later, if the outage began before the election.

**Cost.** Each such leg waits for one more commit, as the legs of a complete merge do.

**Test.** `SlowTakeoverTest.SequenceStepOfALateCopyIsBoundedAfterAMinuteWithoutAnActive`.
