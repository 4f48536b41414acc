# A digit that becomes a tone crashes rtpengine

**Found by.** An independent test of the media fixes.

**Symptom.** rtpengine exited with SIGSEGV in 6 of 7 runs. The leg without events listed PCMU and Opus, and the other
leg sent Opus and events whose durations were six times too long.

**Cause.** By its source, rtpengine generates a tone for the receiver's preferred codec, and passes it to the encoder
that the audio uses, which may expect larger samples. There is no backtrace, but receivers with one sample format
survived the same input in 11 of 11 runs.

**Fix.** Digits become tones only if every encoder has the sample format of the preferred codec. The first fix allowed
only a leg with one codec, or only G.711, and so left a leg with PCMU and G.729 without digits. But only a codec that both
legs list can have another encoder. So a leg without common codecs gets tones too, and so does one that prefers a common
G.711, whose other common codecs then bypass the transcoder. The cost: the latter call is now transcoded.

**Tests.** `TranscoderTest.LegWithSeveralSampleFormatsGetsATone`, `FurtherCommonCodecOfALegWithoutEventsHasNoEncoder`.

**Open.** A common codec other than G.711 carries no tones, since a second encoding would degrade all of its audio
(`KnownIssueLegWithoutEventsGetsNoDigitsInACommonCodecOtherThanG711`). Nor does a common G.711 that the leg does not
prefer: rtpengine's choice of encoder then depends on the number of offers.
