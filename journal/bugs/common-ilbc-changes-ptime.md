# A common iLBC changed the ptime of transcoded G.711

**Found by** a developer, during [a similar fix](opaque-codec-changes-ptime.md).

**Symptom.** Legs with PCMU and PCMA at 20 ms got packets of 30 ms if both also listed iLBC.

**Cause.** `select_encoder_ptime` counted iLBC's frame size, although a common codec without an encoder bypasses the transcoder.

**Fix.** Such a codec does not count.

**Test.** `Negotiation.CommonCodecWithoutAnEncoderDoesNotChangeThePtimeOfG711`.

**Open.** A common G.723.1 has the same effect (`KnownIssueCommonG723ChangesThePtimeOfG711`). rtpengine may encode it, and has one ptime
per leg.
