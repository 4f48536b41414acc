# An incomplete merge resumes a stream from an older anchor

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** the simulation, in seed 4196.

**Symptom.** A stream's sequence number went from 465 to 464.

**Cause.** All relays restarted twice within 120 ms, and the call's engine was stalled during the second merge. Only that engine had the anchor
of the epoch in between, so both epochs started above the same older window.

**Not fixed.** No copy shows how many anchors are missing, and each can add a window of 512. A fixed margin would cover only some cases, and would
bring every stream of an incomplete merge closer to a step of 3,000. Waiting for the engine would silence the calls of a dead one. Only a second copy of each
anchor on another engine would help, and only while just one engine is silent.

**Test.** `MergeTest.KnownIssueSequenceStepsBackIfOnlyASilentEngineHasTheNewestAnchor`.
