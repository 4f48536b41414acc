# Talkspurts toward G.722 are clipped

**Found by.** An independent test with silence suppression.

**Symptom.** In a call transcoded to G.722, 15 to 59% of the speech was dropped as `queued_during_stall`.

**Cause.** After a pause, rtpengine 10.5 corrects its send times at the 16 kHz sample rate instead of the 8 kHz clock
rate. It holds the next talkspurt for the length of the pause.

**Fix.** `SsrcAlias` changes the input's SSRC after a pause, which starts a new encoder. Advancing the encoder's clock
with a false event was rejected, since it needs events on both legs. The cost: these calls pass through user space, and
each talkspurt needs a commit.

The resampler keeps 2 ms, so each old encoder held an incomplete last packet. The first G.711 packet of each SSRC is
therefore 2 ms longer. G.729 is padded by a frame, and so loses 10 ms (`TalkspurtFromG729TowardG722KeepsItsLastPacket`). A codec with frames of 20 ms
gains nothing from that (`KnownIssueTalkspurtFromOpusTowardG722LosesItsLastPacket`). Flushing the encoder once the pause is certain was rejected: the packet would be 150 ms late.

**Tests.** `TranscoderTest.TalkspurtTowardG722GetsANewEncoderWithItsOwnSendTimes`, `TalkspurtTowardG722KeepsItsLastPacket`,
`SsrcAlias.ChangesAfterTheDigitThatFollowsAPauseAndAppliesToReports`.
