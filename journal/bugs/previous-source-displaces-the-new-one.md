# The last packets of a source cost the next source a packet

**Found by** repeating `test_differential.py` on a busy machine: 3 of 20 runs with rtpengine lost one packet just after a source change.

**Cause.** rtpengine's threads, or a transcoder's send queue, can deliver the old source's last packets after the new source's first. Two of them, or one that
50 ms of silence followed, counted as the old source's return. The new source then had to return too. It lost the packet that arrived between the two changes,
or the first of a reordered burst, because nothing showed that one was missing.

**Fix.** A source returns only when the current one's next packet is 10 ms overdue, and 10 ms after its own first packet, so that its packets can be put in order.
None of 25 further runs had this loss.

**Cost.** After a stray SSRC, audio can resume up to 10 ms later. Packets of the old source that arrive while the new one sends are dropped, not interleaved.

**Rejected.** Dropping a lone packet of the old source that arrives with the change would lose audio after a stray SSRC instead.

**Tests.** `StreamTest.SourceThatReturnsInAReorderedBurstLosesNoPacket` and `StreamTest.PreviousSourceDoesNotReturnWhileTheCurrentOneSends`.
