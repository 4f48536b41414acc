# A refused update still moved the live call in three cases

**Found by** the developer of the trials, by reading the code.

**Symptom.** An update that cost more than its engine had free, played media on an agent's call, or started a recording on a full disk moved the call, although the client got a refusal. A recorded call gained a part.

**Cause.** Admission gave such an update a new pin at once, so the trials never applied. A recording error skipped them, because a trial records nothing.

**Fix.** The call keeps its pin, and the undo record says that this engine must not get the update. The active refuses it in the engine's place, which starts the usual trials, also after a takeover. A trial of a recording asks the engine to check its disk without creating a file.

**Cost.** An accepted update of these kinds takes one more round trip and probe round. It needs feature level 2.

**What remains.** The agent and engines of release 0.3.0 accept a trial without checking the disk.

**Tests.** `RefusedUpdateTest.UpdateThatNeedsAnotherEngineMovesTheCallOnlyIfThatAcceptsIt`, `SuccessorDecidesAnUpdateThatNeedsAnotherEngine` and `RecordingThatNoDiskHasRoomForMovesNoCall`; `RecordingTest.TrialChecksTheDiskAndLeavesNoFile`.
