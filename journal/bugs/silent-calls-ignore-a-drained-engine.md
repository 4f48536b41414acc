# Calls stay silent beside a drained engine

**Found by.** An independent tester of fleets.

**Symptom.** One of two engines was drained, and the other crashed. All 10 calls were still unpinned after 6 s, although the documents promise a move to a draining engine after 1 s.

**Cause.** Only calls that an engine had refused had that fallback.

**Fix.** A call that fits nowhere moves to a drained engine instead of being unpinned, and so does one that is unpinned already. It leaves as soon as another engine has room.
A setup or a direct call does not, and no call moves to an engine that is shutting down.

**Not chosen.** Moving at once would shorten the gap, but a stall of 20 ms would then put calls on an engine that an operator is about to stop.

**Cost.** A drained engine can have calls again. The status shows them.

**Tests.** `SilentEngineTest.CallWithoutAnotherEngineMovesToADrainedOneAfterASecond`, `SilentEngineTest.UnpinnedCallMovesToADrainedEngineThatReturns`.
