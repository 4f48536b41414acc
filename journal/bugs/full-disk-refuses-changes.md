# A full recording disk refuses every change of a recorded call

**Found by.** An independent test of the clients.

**Symptom.** With the disks full, calls kept their audio, but a session refresh or a new `remote` was refused.

**Cause.** An engine reports a standing error for each new version, and the relay blamed the request for it.

**Fix.** A recording error fails only a request that starts the recording. Any other error fails only a request that
changes the engine's settings.

**Tests.** `RefusalTest.FullDiskRefusesOnlyTheStartOfARecording`, `FailedCallAcceptsAChangeThatDoesNotConcernItsEngine`.
