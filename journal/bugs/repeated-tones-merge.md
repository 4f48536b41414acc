# Repeated digits merge beside a leg without events

**Found by.** An independent test of the media fixes.

**Symptom.** In a PCMU call, the tones `11223#` of a sender with silence suppression arrived as the events `123#`. In the
other direction, two events without audio between them became one long tone. An independent test of the clients also
found that a tone during a re-pin or a takeover became two events, and that audio stalled after the first tone.

**Cause.** rtpengine's transcoder joins the audio around a pause without packets, for its tone detector and its encoder.
A new call's detector takes the rest of a tone for a new one.

**Fix.** The common codec of the leg without events bypasses the transcoder as an unknown payload type, in that direction
alone. One ng setting enables both conversions, but an offer updates only one direction, so a last offer without events
turns the detector off. Toward that leg, `DigitFilter` replaces the first packet of a digit that follows another by an
event that rtpengine decodes as 40 ms of silence. The cost: one more offer, and tones stay tones, as in release 0.1.0.

**Tests.** `TranscoderTest.TonesInACommonCodecPassUnchanged`, `TranscodedTonesDoNotBecomeEvents`,
`DigitsWithoutAudioBetweenThemBecomeSeparateTones`.

**Transcoded audio.** The encoder still omitted the pause. Silence after every pause would delay every talkspurt. So the kernel leaves a packet to `PauseFiller` only if its timestamp
jumps and its sequence number does not, and that prepends up to 100 ms of silence only to a dual tone. The cost: rtpengine then delays the stream, by 50 ms until its next pause
(`RepeatedTonesWithoutAudioBetweenThemKeepTheirPause`).

**Open.** A common codec gets no silence, because rtpengine may forward the long packet. It transcodes that codec if the receiver prefers another
(`KnownIssueRepeatedTonesInACommonCodecThatIsTranscodedBecomeOneDigit`).
