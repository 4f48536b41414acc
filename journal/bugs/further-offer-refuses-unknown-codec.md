# A leg without events and with only an unknown codec was refused

**Found by** an independent test of the fix for [repeated digits](repeated-tones-merge.md), which caused it.

**Symptom.** After an offer of iLBC alone, an answer with iLBC, PCMU and `telephone-event` failed with `rtpengine cannot transcode from "iLBC" to "iLBC"`.

**Cause.** The agent always sent the offer that disables the tone detector, and required a voice codec of the first leg in its reply.

**Fix.** It omits that offer if rtpengine knows none of the first leg's voice codecs, since nothing is decoded then.

**Test.** `TranscoderTest.UnknownCommonCodecReachesALegWithoutEvents`.
