# A repeated end packet replayed its digit as a second tone

**Found by** an independent test of the inserted tones.

**Symptom.** `start recording` or a re-pin between the end packets of a digit doubled it for a leg without `telephone-event`, in 9 of 80 calls.

**Cause.** The change replaces the tone inserter. The new one took an event for the rest of an earlier digit only until it had passed one packet of audio.

**Fix.** It also drops an end packet whose duration shows that the digit began before the inserter existed.

**Test.** `ToneInserterTest.EndPacketAfterAudioRepeatsNoDigitOfThePreviousCall`.
