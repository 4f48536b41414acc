# Digits on a second SSRC were doubled as tones

**Found by** an independent test of digits.

**Symptom.** A sender kept its audio running during digits on another SSRC. In 38 of 72 calls, a leg without `telephone-event` heard wrong digits.

**Cause.** rtpengine mutes only the digit's own SSRC, so audio interrupted the tone.

**Fix.** While a digit that becomes a tone is open, the agent drops the audio of other SSRCs. None of the 72 calls fails now.

**Cost.** A recording lacks that audio too, as it already did for audio on the digit's own SSRC.

**Test.** `DigitFilter.DropsAudioOfAnotherSsrcOnlyDuringATone`.
