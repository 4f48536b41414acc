# `start recording` lost a short digit that becomes a tone

**Found by** an independent test of the inserted tones.

**Symptom.** For a leg without `telephone-event`, a 40 ms digit became a 20 ms tone, which no detector accepts. It affected 3 of 80 calls whose recording started near the digit.

**Cause.** The change replaces the engine's call, and with it the tone inserter. The new one dropped the digit's end packet, because it could not know how much of the tone had been sent.

**Fix.** The new inserter takes the state of the previous one, unless the formats of the tones have changed. Then 0 of 160 calls lost the digit. There is no cost.

**Test.** `TranscoderTest.ToneContinuesWhenARecordingStarts`.
