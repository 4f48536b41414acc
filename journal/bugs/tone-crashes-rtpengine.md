# A digit that becomes a tone crashes rtpengine

**Found by.** An independent test of the media fixes.

**Symptom.** rtpengine exited with SIGSEGV in 6 of 7 runs. The leg without events listed PCMU and Opus, and the other
leg sent Opus and events whose durations were six times too long.

**Cause.** By its source, rtpengine generates a tone for the receiver's preferred codec, and passes it to the encoder
that the audio uses, which may expect larger samples. There is no backtrace, but receivers with one sample format
survived the same input in 11 of 11 runs.

**Fix.** Digits become tones only for a leg that lists one codec, or only G.711. Otherwise rtpengine gets no events. The
cost: such a leg gets no digits.

**Test.** `TranscoderTest.LegWithSeveralSampleFormatsGetsAllAudioAndNoTone`.

**Open.** rtpengine's tone detector does not see a pause without packets, so it merges two equal tones with less than
40 ms of audio between them (`KnownIssueRepeatedTonesWithoutAudioBetweenThemBecomeOneDigit`). With a common codec, one
setting enables both conversions, so turning the detector off would lose every digit in the other direction.
