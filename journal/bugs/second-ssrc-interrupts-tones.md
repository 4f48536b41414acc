# Digits on a second SSRC were doubled as tones

**Found by** an independent test of digits.

**Symptom.** A sender kept its audio running during digits on another SSRC. In 38 of 72 calls, a leg without `telephone-event` heard wrong digits.

**Cause.** rtpengine mutes only the digit's own SSRC, so audio interrupted the tone.

**Fix.** While a digit that becomes a tone is open, the agent drops the audio of other SSRCs. None of the 72 calls fails now.

**Recordings.** They then lacked that audio, and with kernel forwarding also the audio on the digit's own SSRC, which the filter took for a source's first. The kernel
now notes the SSRC of its audio. The other SSRC's audio repeats the previous sequence number, so rtpengine records it and then discards it as a duplicate.
Audio of a source that starts during a digit is still dropped.

**Tests.** `DigitFilter.DropsAudioOfAnotherSsrcOnlyDuringATone`, `TranscoderTest.RecordingHasTheAudioDuringADigitThatBecomesATone`.
