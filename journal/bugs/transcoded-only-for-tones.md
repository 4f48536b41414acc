# A G.711 call was transcoded only to insert tones

**Found by** an independent comparison with release 0.1.0. The [fix for digits](transcoded-digits.md) caused it.

**Symptom.** If only one leg had `telephone-event`, the audio was up to 50 ms later, and comfort noise that the legs did not list was dropped.

**Cause.** rtpengine makes tones only in its transcoder. That keeps the largest jitter it has seen as a delay, and takes an unknown payload type for a lost packet.

**Fix.** Such a call is not transcoded. `ToneInserter` replaces the events in rtpengine's output by tones that continue the audio's counters. The
kernel forwards the audio between digits, and adds an offset to its sequence numbers. The call can now take a prepared call, and its recording is exact.
Converting the input instead was rejected, since a recording would lack the events.

**Bugs of this fix**, which an independent test found. At first the tones were also encoded as G.722, and 20 of 30 strings had wrong digits: the receiver's decoder has the state of the sender's encoder,
and distorted the middle of each tone. G.722 now gets tones only in a common G.711 (`LegWithoutEventsGetsAToneInG711DuringACommonG722`). And the start of a recording reset the offset, so the
sequence number jumped; the session now keeps it (`SequenceNumbersAfterTonesContinueWhenARecordingStarts`).

**Cost.** Two legs that both list G.711 and the same further codecs get each other's ptime, as they do with events on both legs.

**Tests.** `ToneInserterTest.*`, `TranscoderTest.CommonG711PassesUnchangedAroundTheTonesForALegWithoutEvents`, `Negotiation.UnlistedComfortNoisePassesIfALegHasNoEvents`.
