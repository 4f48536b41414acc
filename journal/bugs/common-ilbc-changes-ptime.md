# A common iLBC changed the ptime of transcoded G.711

**Found by** a developer, during [a similar fix](opaque-codec-changes-ptime.md).

**Symptom.** Legs with PCMU and PCMA at 20 ms got packets of 30 ms if both also listed iLBC.

**Cause.** `select_encoder_ptime` counted iLBC's frame size, although a common codec without an encoder bypasses the transcoder.

**Fix.** Such a codec does not count.

**Test.** `Negotiation.CommonCodecWithoutAnEncoderDoesNotChangeThePtimeOfG711`.

**Similar cases.** rtpengine has one ptime per leg. It no longer learns of a common codec, such as G.723.1, that neither leg prefers and that does not fit both
ptimes; that codec is opaque. A codec without an encoder is no longer a leg's first (`TranscoderTest.CodecWithAnotherFrameSizeDoesNotChangeThePtimeOfG711`).

**Open.** G.723.1 that a leg prefers may be the transcoder's target, and so needs 30 ms (`KnownIssueG723ThatALegPrefersChangesThePtimeOfG711`).
