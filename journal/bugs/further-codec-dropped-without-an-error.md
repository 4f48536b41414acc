# A further codec is dropped without an error

**Found by.** An independent test with random offers and answers.

**Symptom.** A leg with PCMA and EVS, bridged to PCMU, sent EVS. The other leg heard nothing, and the call looked healthy.

**Cause.** rtpengine has no EVS decoder, and the agent dropped the packets like any unknown payload type.

**Fix.** `CodecMonitor` reports an engine error once a leg has sent only such a codec for 1 s, as the reference engine does.
Refusing the setup was rejected, since most legs never use their further codecs. The cost: the error makes the relay try
each other engine.

**Tests.** `TranscoderTest.ReportsAFurtherCodecThatItCannotTranscodeWhileALegSendsIt`,
`CodecMonitor.ReportsOnlyWhileTheEngineGetsNoOtherInput`.

**Open.** The audio cannot be delivered without a decoder (`test_negotiated_secondary_codec_reaches_the_other_leg`).
