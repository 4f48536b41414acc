# Redundant audio was dropped in a transcoded call

**Found by** an independent test of the ng protocol.

**Symptom.** Both sides listed and sent `red` (RFC 2198). If anything else needed the transcoder, the call was silent.

**Cause.** rtpengine removes the format, and the agent restored only voice codecs.

**First fix.** A common `red` bypassed the transcoder. It then reached a leg that lacked its inner codec, digits after it did not become tones, and a sender that
alternated it with G.711 lost packets, because the transcoder took each for a gap.

**Fix.** The agent replaces a `red` packet by its primary block, unless the call is not transcoded and the receiver has the format and the same payload types.

**Cost.** Such a call loses the redundancy, and those packets pass through user space.

**Tests.** `Redundancy.*`, `TranscoderTest.RedundantAudioThatAlternatesWithG711ArrivesInTheReceiversCodec`.
