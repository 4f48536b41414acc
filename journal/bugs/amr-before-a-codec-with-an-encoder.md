# A transcoded call was refused because its caller listed AMR-WB first

**Found by** an independent test of the clients, by reading the code.

**Symptom.** The caller offers AMR-WB and PCMU, and the callee answers an added PCMA. The caller was answered AMR-WB, which Debian's rtpengine
encodes only with `libavcodec-extra`. Without that package, every engine refuses the call.

**Cause.** The relay chooses the caller's codec before it asks an engine, and ranked AMR and AMR-WB like codecs that every rtpengine encodes.

**Fix.** It ranks those two after the other codecs that have an encoder.

**Cost.** Such a caller gets its narrowband codec even if the engines have the package. `codec-accept-AMR-WB` restores AMR-WB.

**Test.** `Negotiation.TranscodesToAmrOnlyIfNoOtherCodecHasAnEncoder` in `tests/ng`.
