# The callee's digits were lost beside a codec that rtpengine does not know

**Found by** an independent test of the clients.

**Symptom.** The offer had only EVS, SILK or G.722.1, and the answer also listed a codec that `codec-transcode` had added. Audio
passed, but none of the callee's digits arrived.

**Cause.** rtpengine keeps such a codec in the offer and omits it from the answer. The agent looked for omitted codecs only in offers.

**Fix.** If the answer lists none of the offerer's codecs, they and their events pass as opaque formats. A first attempt waited for
rtpengine to drop the added codec instead, which it never does. There is no cost.

**Test.** `test_digits_beside_a_codec_that_no_engine_knows`.
