# Digits in a transcoded call

**Found by.** Independent tests of failover and of the ng protocol.

**Symptom.** A relay crash at the end of a digit muted 16 of 60 calls for 10 s. With `telephone-event/8000` beside Opus,
one direction had no digits. A leg without events got either nothing, or events that it had not negotiated.

**Cause.** rtpengine discards audio until a digit's end packet. It pairs a codec only with events of the same clock
rate, and forwards a payload type that it does not know.

**Fix.** `DigitFilter` supplies a lost end packet, and converts durations, so rtpengine is told of events at each
codec's own rate. Events that only one leg has are transcoded like a codec, and a transcoder gets only negotiated types.
Passing events around the transcoder was rejected: its clock would stop during each digit, and each digit would need a
commit. The cost: digits of transcoded calls pass through user space, and a G.711 call with events on one leg only is
transcoded.

**Tests.** `TranscoderTest.AudioEndsADigitWhoseEndPacketsWereLost`,
`KeepsDigitsAndTheirDurationWithNarrowbandEventsBesideAWidebandCodec`, `LegWithoutEventsGetsATone`,
`ComfortNoiseOfOneLegNeitherReachesTheOtherNorDelaysItsAudio`.
