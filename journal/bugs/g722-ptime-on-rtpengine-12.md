# rtpengine 12.5 sent no G.722 at a ptime other than 20 ms

**Found by** a developer's run of the agent's tests with that version.

**Symptom.** The call was acknowledged, but a leg that was transcoded to G.722 at 10, 30 or 40 ms got no audio.

**Cause.** rtpengine passes one ptime of samples to libavcodec as one frame, and does not tell the encoder that size. By its source,
version 12.5.1.31 counts them at 16 kHz, so that only 20 ms matches the encoder's default frame.

**Fix.** The agent requests G.722 at 20 ms from every version, because no ng reply names the version. In 2,852 directions and recordings of calls
with version 10.5, none got worse, and a common G.722 passed unchanged in 36 more. The fix was not run with version 12.5.

**Cost.** With version 10.5, a leg that is transcoded to G.722 gets 20 ms packets whatever its ptime. So does a leg that lists G.711 too, if the other leg prefers G.722.

**Test.** `Negotiation.RequestsG722OnlyInFramesOf20Ms` in `tests/agent`.
