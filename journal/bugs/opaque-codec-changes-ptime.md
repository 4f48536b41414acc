# A further common codec changed the ptime of G.711

**Found by** an independent test of the [tones for legs with several codecs](tone-crashes-rtpengine.md), which caused it.

**Symptom.** Both legs listed PCMU and G.723.1 or iLBC at 20 ms. The one without `telephone-event` got PCMU in packets of 30 ms.

**Cause.** `select_encoder_ptime` chose a size that the further codec's encoder supports, although that codec bypasses the transcoder.

**Fix.** Toward a leg that gets tones in G.711, only G.711 counts.

**Test.** `TranscoderTest.FurtherCommonCodecDoesNotChangeThePtimeOfALegWithoutEvents`.

**Similar case.** G.711 that bypassed the transcoder because of [two clock rates](digits-with-two-clock-rates.md) kept the sender's ptime. If the ptimes differ and the
receiver prefers it, it now has an encoder, whose clock rate the events take (`TranscoderTest.G711IsRepacketizedIfALegListsTwoClockRates`). A receiver that prefers
another codec would get that one instead, so there the bypass stays, and the audio is complete at the sender's ptime.
