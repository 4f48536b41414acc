# A sender's pauses became bursts of noise

**Found by** a review of the engine's assumptions against 3GPP TS 26.093, and shown on the real engine with opencore-amr's encoder.

**Symptom.** In each pause of an AMR sender with DTX, a G.711 party got 20 ms of noise every 160 ms. G.729 annex B, Opus and the export did the same.

**Cause.** A silence descriptor describes the noise of a whole pause, and was played as one frame.

**Options.** These were decided by argument.

| Option | Objection |
|---|---|
| Decode "no data" frames on a timer | Noise that is on time overlaps speech that arrives late, and one of them must go. Shifting the timestamps instead would change the keys of digits. rtpengine delays all audio for this (`dtx-delay`) |
| Send nothing in a pause | An SBC with a media timeout would end a call whose mobile party is muted |
| **Send comfort noise if the receiver lists CN, and otherwise one silent packet every 5 s** | A receiver without CN hears silence instead of the background |

**Fix.** A packet is left out if its encoder has marked it as noise, and it follows a gap that loss does not explain. So a sender that transmits its noise continuously is still heard.
Opus has no silence descriptor: its update every 400 ms is an ordinary frame, which the voice activity bit of SILK identifies.

**Remains.** A CELT frame has no such bit, so DTX in that mode still gives a frame of noise per update.

**Tests.** `IrregularSenderTest.AmrSilenceDescriptors*`, `OpusWithDtx*`, `BackgroundNoiseWithoutAPause*`. `PauseAfterG729SilenceFramesKeepsItsDuration` expected the bursts, and now expects the same pause without them.
