# Redundant AMR frames were played twice

**Found by** an independent tester of media, and by a review of the engine's assumptions against RFC 4867.

**Symptom.** A sender with `max-red=20` repeats each frame in the next packet. Its 6 s became 12 s of PCMU, and a WAV file of 12 s.

**Cause.** The converter and the export decoded every frame of a packet, as if each packet's audio followed that of the previous one.

**Fix.** Both now decode through `StreamDecoder`, which tells the codec how far a packet's timestamp is before the end of the decoded audio. AMR skips those frames.

Skipping by the timestamp alone would silence a sender whose clock has stopped. Never skipping a whole packet would repeat the frames of one that only has redundancy, as at the end of a talkspurt.
So a packet that overlaps entirely is skipped only if it ends with the latest frame.

**Cost.** None. The first packet after a re-pin still has all its frames decoded, because the new engine knows no earlier one.

**Tests.** `IrregularSenderTest.RedundantAmr*`, `AmrWithAStoppedClockLosesNoFrame`, `WavExport.DecodesRedundantAmrFramesOnceAndLeavesAPauseSilent`.
