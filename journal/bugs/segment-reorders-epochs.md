# The lab's switch delivered an epoch after its successor

**Found by** the audit's random pauses, in 2 of about 60 runs.

**Symptom.** Just after the segment had restarted, probes of an older epoch followed the announcement of a newer one.

**Cause.** The relays had sent them in order. Two actives handed over while the segment was down, and its restart found the frames of both in
their queues. The older epoch's announcement had expired, so its frames waited while the newer announcement went first. They then passed the
lease check, because a datagram carries the deadline from before the handover.

**Fix.** A frame of an older epoch is dropped if it had arrived before the segment changed the epoch, and was not delivered first. One that a relay
sends later under a valid lease still passes, so the audit still sees two actives.

**Cost.** None for the relay.

**Test.** `SharedMemorySegmentTest.QueuedFramesOfAnUnannouncedEpochDoNotFollowTheNextEpoch`.
