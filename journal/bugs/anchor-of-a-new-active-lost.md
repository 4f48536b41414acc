# An anchor that only a new active has used is lost

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** the simulation.

**Symptom.** All relays fail within a round trip of a takeover. A stream that was anchored just before the takeover resumes from its earlier anchor, and its counters jump.

**Cause.** An active installs an anchor once the engine has stored it. A standby installs it at the commit, and after a takeover uses it while the engine's receipt is outstanding.

**Not fixed; these designs were examined but not built.** A standby cannot keep the earlier anchor, because the previous active may have used the new one. Sending the anchor to
other engines leaves the same round trip. Delaying the takeover until the receipts arrive would make every call wait for an engine that has died with the active. What remains is to hold
each recently anchored stream until its receipt, which needs a held state per leg in the workers and in the kernel's copy of a standby's streams.

**Test.** `MergeTest.KnownIssueAnchorThatOnlyANewActiveHasUsedIsLost`.
