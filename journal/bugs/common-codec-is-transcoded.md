# A common codec is transcoded if the receiver prefers another (open)

**Found by** a developer's run of pairs of codec lists.

**Symptom.** One leg lists G.722, and the other G.729 and G.722. The second gets G.729, although the audio could pass unchanged. No audio is lost, but its quality is.

**Cause.** If the receiver's first codec was added for transcoding, rtpengine 10.5 and 12.5 convert every input to it (`for_transcoding` in `codec.c`).

**Attempt.** The common codecs bypassed the transcoder as unknown payload types. That fixed 72 of 75 affected directions, but 20 of them then had the sender's ptime instead of the
receiver's. It would also stop sending the answerer's first codec in a common kind of transcoded call, and a device that decodes only that one would get no audio. It was not kept.

**Test.** `TranscoderTest.KnownIssueCommonCodecIsTranscodedIfTheReceiverPrefersAnother`.
