# A switchover sent a copy of old audio after a digit

**Found by** the simulation: seed 160 at commit 4fb29efb.

**Symptom.** A lossy link lost a switchover's final report, and delivered late copies of two packets: one of an interleaved digit, and one of audio. The successor sent both, so one audio packet was repeated.

**Cause.** Without the final report, a successor drops audio that its predecessor may have sent, for 45 ms. But it checked only the first packet under the inherited anchor. The digit's commit had ended that anchor, so the audio started a new source unchecked.
A new pin did the same, and a stream that the relay times never reached the check.

**Fix.** The stream remembers that the report is missing until it has sent audio, and the check comes before all others.

**Cost.** A stream that the relay times now also loses up to 45 ms if its final report is lost.

**Remains.** An active that has sent nothing sends no final report. So the check is skipped if the anchor is under 45 ms old, or the last report said that nothing was sent. Telling those apart needs a further kind of report, which release 0.3.0 rejects with its whole datagram.

**Tests.** `ContinuingSourceTest.CopyOfADigitsPacketAdmitsNoCopyOfAudioAfterASwitchover`, `CopyFromAStoppedClockIsNotSentAfterASwitchoverWithoutAFinalReport`.
