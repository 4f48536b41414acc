# A transcoded call ended because of the caller's first codec

**Found by** an independent test of the clients.

**Symptom.** The caller offered EVS and AMR, or G.726 and GSM, and the callee answered an added PCMA. The engines refused the call. With the other order it had audio.

**Cause.** The answer to the caller preferred only the six codecs that the API names, and otherwise took the first.

**Fix.** After those six, it prefers any codec that rtpengine can encode. There is no cost.

**Test.** `Negotiation.TranscodesToACodecWithAnEncoderRatherThanToTheOfferersFirst` in `tests/ng`.
