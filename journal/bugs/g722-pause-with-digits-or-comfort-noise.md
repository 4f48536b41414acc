# Speech toward G.722 is clipped after digits or comfort noise

**Found by.** An independent test of the [fix for plain pauses](g722-talkspurts-delayed.md).

**Symptom.** The next talkspurt was up to 820 ms late, and the relay dropped up to 39% of the speech.

**Cause.** `SsrcAlias` measured a pause between any two RTP packets. Neither comfort noise nor the gap between two
digits advances the encoder, so rtpengine saw one long pause where the agent saw several short ones.

**Fix.** The intervals between two voice packets add up. Those within a digit do not count, because events advance the
encoder, and a needless new one would lose a packet. The cost is that of a plain pause.

**Tests.** `TranscoderTest.PauseWithComfortNoiseOrDigitsTowardG722GetsANewEncoder`, `SsrcAlias.DurationOfADigitIsNoPause`.
