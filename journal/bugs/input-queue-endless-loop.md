# The agent's input queue loops for ever

**Found by.** A unit test with random sequence numbers, sources and epochs, written to confirm an earlier fix of the
same loop.

**Symptom.** The media thread never returned from `release_packets`. The call would then hang each engine that it moves
to.

**Cause.** The scan restarted whenever it changed a source's numbering. A new source that waited behind a reordered
packet changed the old source's numbering, and the two entries undid each other's change.

**Fix.** The scan restarts only after it has removed an entry, and a waiting new source changes no numbering.

**Tests.** `InputQueue.EmptiesAfterRandomSequenceNumbersSourcesAndEpochs`.
