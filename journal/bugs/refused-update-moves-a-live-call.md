# A refused update moves a live call, and changes its audio

**Found by.** Independent testers of the media features and of the clients' record.

**Symptom.** Each `play media` with a missing file added one recording part per engine, until the export lacked the rest of the call. A running playback stuttered.
A refused update of a direct call sent 52 packets to the refused port, or 56 with the wrong payload type.

**Cause.** A tentative update took effect everywhere at once: in the data plane, in the engine's session, and through a move to each engine that might accept it.

**Fix.** See [trials](../trials.md). The data plane keeps the previous description, the engine checks an update before it applies it, and other engines get a session without media.

**Cost.** In that entry.

**Tests.** `tests/control/refused_update_test.cpp`, `PlaybackTest.RefusedFileDoesNotInterruptTheRunningPlayback`, `PlaybackTest.RefusedCodecDoesNotInterruptThePeersAudio`,
`RecordingTest.RefusedUpdateDoesNotEndAPause`. `RefusingEnginesTest` draws refusals together with crashes in the simulation.
