# One packet with another SSRC cost 200 ms of audio

**Found by** an independent test of irregular senders: a keepalive with its own SSRC made a gap of 229 ms.

**Cause.** The packet became the new source, and all audio of the previous one counted as reordered for 200 ms.

**Fix.** In that time, only audio whose timestamp precedes the change is dropped at once. Later audio is a restart candidate: it returns if its successor
follows, and is dropped if the new source goes on. The same test now loses no packet. The stray packet still costs two commits.

**Test.** `IrregularStreamTest.OnePacketWithAnotherSsrcCostsNoAudio`.
