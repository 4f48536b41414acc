# A G.711 call was transcoded only to insert tones

**Found by** an independent comparison with release 0.1.0. The [fix for digits](transcoded-digits.md) caused it.

**Symptom.** If only one leg had `telephone-event`, the audio was up to 50 ms later, and comfort noise that the legs did not list was dropped.

**Cause.** rtpengine makes tones only in its transcoder. That keeps the largest jitter it has seen as a delay, and takes an unknown payload type for a lost packet.

**Fix.** Such a call is not transcoded. `ToneInserter` replaces the events in rtpengine's output by tones that continue the audio's counters. The
kernel forwards the audio between digits, and adds an offset to its sequence numbers. The call can now take a prepared call, its recording is exact, and
G.722 gets tones too. Converting the input instead was rejected, since a recording would lack the events.

**Cost.** Two legs that both list G.711 and the same further codecs get each other's ptime, as they do with events on both legs.

**Tests.** `ToneInserterTest.*`, `TranscoderTest.CommonG711PassesUnchangedAroundTheTonesForALegWithoutEvents`, `Negotiation.UnlistedComfortNoisePassesIfALegHasNoEvents`.
