# The export lacked audio, and exited 0

**Found by** the developer of the [earlier fixes](../complete-recordings.md), as what they left open.

**Symptom.** Four cases had no error:

- While a killed `pomona-engine` had not restarted, its last 250 ms were missing.
- After a crash of rtpengine, each file lacked up to 4 KiB.
- A call for which rtpengine had no file lacked all audio of that time.
- Packets of a payload type that no SDP had declared were skipped.

**Cause.** The export took the absence of evidence for a whole recording. It tolerated an unfinished part within 1 s of the next one, had no sign of the end of rtpengine's files, and read an unknown payload type as no audio. The agent never reported a loss.

**Fix.** Every unfinished part is an error, except the newest one of a recording in progress. rtpengine's part is finished if its metadata has the trailer and its last record is whole.
The agent reports a packet that rtpengine gets without a file, unless the recording is still tentative.

An undeclared payload type is decoded if the party's declarations in all parts agree on it, or if it is static. That covers a new codec that precedes its answer, and the previous one after a move.
Otherwise it is an error, unless the payload has at most 4 bytes: senders use undeclared types for digits and keepalives.

**Cost.** An export after a crash of rtpengine, or the power loss of an engine's host, needs `--allow-missing`.

**Tests.** `WavExport.FailsForAPartThatItsEngineHasNotFinished`, `FailsForAFileThatRtpengineHasNotFinished` and `DecodesAnUndeclaredPayloadTypeOrFails`; `RecordingTest.RefusesACallIfTheEngineCannotCreateItsFile`.
