# A leg with codecs of two clock rates loses digits

**Found by.** An independent test of the media fixes.

**Symptom.** In transcoded calls, such as PCMA against Opus and PCMA, 48 of 512 directions lost a digit.

**Cause.** If the receiver has events at the sender's clock rate, rtpengine forwards them at that rate, but with the
timestamps of its encoder. It sends them late, and the following audio overlaps them.

**Fix.** The second party's events get a channel count of 2. rtpengine then finds no equal format, and converts events to
the encoder's rate. That needs an encoder, so common codecs and their events bypass the transcoder. No direction loses a
digit now. Two alternatives were rejected from rtpengine's source: it restores events that an offer omits, and corrected
output timestamps would leave the send times wrong. The cost: in such a call, common G.711 is [not always repacketized](opaque-codec-changes-ptime.md).

**Tests.** `TranscoderTest.AudioFollowsADigitIfTheReceiverListsTwoClockRates`. For the bypass,
`TranscodesToACommonCodecThatBypassesTheTranscoder` and `DigitFollowsComfortNoiseBesideACodecThatBypassesTheTranscoder`.
