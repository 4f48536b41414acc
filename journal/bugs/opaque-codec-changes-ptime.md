# A further common codec changed the ptime of G.711

**Found by** an independent test of the [tones for legs with several codecs](tone-crashes-rtpengine.md), which caused it.

**Symptom.** Both legs listed PCMU and G.723.1 or iLBC at 20 ms. The one without `telephone-event` got PCMU in packets of 30 ms.

**Cause.** `select_encoder_ptime` chose a size that the further codec's encoder supports, although that codec bypasses the transcoder.

**Fix.** Toward a leg that gets tones in G.711, only G.711 counts.

**Test.** `TranscoderTest.FurtherCommonCodecDoesNotChangeThePtimeOfALegWithoutEvents`.

**Open.** G.711 that bypasses the transcoder because of [two clock rates](digits-with-two-clock-rates.md) keeps the sender's ptime
(`KnownIssueG711IsNotRepacketizedIfALegListsTwoClockRates`). The bypass stays: the audio is complete, and without it digits overlap the audio.
