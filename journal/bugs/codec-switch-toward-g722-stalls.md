# Returning to a codec that is transcoded to G.722 silenced the call

**Found by** an independent test of the fix for [two clock rates](digits-with-two-clock-rates.md), which exposed it for G.711.

**Symptom.** A leg alternated between Opus and the common PCMA each second. The other leg, which preferred G.722, had a gap of 0.9 s when Opus returned.

**Cause.** `SsrcAlias` counted opaque audio as voice, although the encoder gets none of it. The encoder kept its SSRC, and delayed its next output by that pause.

**Fix.** Opaque audio counts toward a pause.

**Test.** `SsrcAlias.OpaqueAudioIsAPause`.
