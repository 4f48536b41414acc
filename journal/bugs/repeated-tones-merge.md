# Repeated digits merge beside a leg without events

**Found by.** An independent test of the media fixes.

**Symptom.** In a PCMU call, the tones `11223#` of a sender with silence suppression arrived as the events `123#`. In the
other direction, two events without audio between them became one long tone. An independent test of the clients also
found that a tone during a re-pin or a takeover became two events.

**Cause.** rtpengine's transcoder joins the audio around a pause without packets, for its tone detector and its encoder.
A new call's detector takes the rest of a tone for a new one.

**Fix.** The common codec of the leg without events bypasses the transcoder as an unknown payload type, in that direction
alone. No ng option does that: one setting enables both conversions. Toward that leg, `DigitFilter` replaces the first
packet of such a digit by an event that rtpengine decodes as 40 ms of silence. The cost: tones in a common codec stay
tones, as in release 0.1.0.

**Tests.** `TranscoderTest.TonesInACommonCodecPassUnchanged`, `DigitsWithoutAudioBetweenThemBecomeSeparateTones`.

**Open.** Tones still merge where the audio is transcoded (`KnownIssueRepeatedTonesWithoutAudioBetweenThemBecomeOneDigit`).
Inserting silence after each pause was not built: it would delay every talkspurt, and take these calls out of the kernel.
They can still double there too (`KnownIssueToneThatSpansTwoTranscodersBecomesTwoDigits`). A last offer without events
might turn the detector off, since an offer updates only one direction. That is untried.
