# A common codec is silent in a transcoded call

**Found by.** An independent test with random offers and answers.

**Symptom.** Both legs had iLBC, and one also had a codec that needed transcoding. No iLBC packet arrived.

**Cause.** rtpengine removes the codecs that it cannot transcode from such a call, and the agent dropped what rtpengine
had not listed.

**Fix.** `restore_common_codecs` gives them a payload type that rtpengine does not know, and so forwards.

**Tests.** `TranscoderTest.CommonCodecThatTheEngineDoesNotKnowPassesBesideATranscodedOne`.
