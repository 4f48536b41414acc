# A drain cost a stream that is transcoded to Opus two or three packets

**Found by** an independent test of the engines.

**Cause.** rtpengine's resampler keeps 2 ms, so the encoder always held one frame that lacked only its end. The old engine's frame was lost, and the new engine's first packet produced nothing.

**Fix.** `ResamplerPadding` lengthens the first packet of G.711 by 2 ms, and of G.729 by 10 ms. In four drains with 18 calls from PCMU to Opus, each call had lost 1 to 3 packets, including
the last one of the call; now none lost any. The audio is also 18 ms earlier.

**Cost.** The first packet passes through user space, and a recording has the padding.

**Test.** `TranscoderTest.OpusEncoderHoldsNoPacketOfG711`.

**Open.** After a late packet, rtpengine's send queue keeps up to 50 ms, and the relay drops the old engine's output after a drain
(`test_drain_costs_a_transcoded_stream_at_most_one_packet`). rtpengine 10.5 has no setting for that queue.
