# Recordings of G.711 had payload type 35

**Found by** an independent test of recordings.

**Symptom.** Readers could not identify the codec if one leg had no `telephone-event`, or listed codecs of two clock rates.

**Cause.** Such audio bypassed the transcoder under an unassigned type, and rtpengine records its input.

**Fix.** In a recorded call, the audio of a leg without events takes no bypass. With two clock rates, common G.711 is declared under a
dynamic type, and bypasses the transcoder under its static one.

**Cost.** In a recorded call, two equal in-band tones that only a pause without packets separates can become one.

**Open.** Other codecs that bypass the transcoder still have such a type
(`KnownIssueOtherCodecThatBypassesTheTranscoderIsRecordedUnderAnUndeclaredType`).

**Tests.** `Negotiation.RecordsG711*`.
