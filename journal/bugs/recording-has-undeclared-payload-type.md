# Recordings of G.711 had payload type 35

**Found by** an independent test of recordings.

**Symptom.** Readers could not identify the codec if one leg had no `telephone-event`, or listed codecs of two clock rates.

**Cause.** Such audio bypassed the transcoder under an unassigned type, and rtpengine records its input.

**Fix.** In a recorded call, the G.711 of a leg without events takes no bypass, if the receiver prefers G.711. With two clock rates, common G.711 is declared under a
dynamic type, and bypasses the transcoder under its static one.

**Failed attempt.** At first no codec of such a leg took the bypass. An independent test found that rtpengine then encoded it to the receiver's first codec,
such as G.729.

**Cost.** In a recorded call, two equal in-band tones that only a pause without packets separates can become one.

**Other codecs.** Every static codec that will bypass the transcoder is now declared under a dynamic type. The other formats get their unassigned types before
the first offer, which declares them at session level: rtpengine ignores such an `a=rtpmap`, but copies it to the metadata at once. Its `metadata` key was rejected, since a crash loses it.

**rtpengine 13.1 and later** build each SDP anew and drop those lines. The review proposed the `metadata` key again, but `daemon/recording.c` still writes it
only when the recording ends. A party's `label` is written with each SDP, unbuffered, so the declarations moved there.

**Tests.** `Negotiation.Records*`, `TranscoderTest.RecordingNeitherCompressesNorHidesACodecThatBypassesTheTranscoder`.
