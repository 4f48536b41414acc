# An overtaken event doubled a digit in a transcoded call

**Found by** an independent test with bursts on an overloaded host.

**Symptom.** After a burst of 900 ms, the digits `12345` arrived as `1234515` or `1252345`.

**Cause.** One of rtpengine's threads was preempted with an event packet, while the others read on. After 60 ms of timestamps, the sequencer gave the packet up.
It then forwarded it as a duplicate, under the encoder's present timestamp, and moved that.

**Fix.** After each event, the party's input waits until the transcoder has sent that event. The timeout is 200 ms plus the audio that the transcoder has queued. After a timeout,
nothing waits until an event leaves again, because rtpengine sometimes withholds one until further packets arrive.

With 100 calls on two CPUs, 9 to 24 of 147 streams had wrong digits in each of six runs. With the fix, 0 had in four runs and 1 in a fifth, after a stall beyond the timeout.
In the sixth, 2 had a doubled digit, and 50 lacked the same one, probably from a socket's overflow; that was not traced.

**Cost.** The transcoder's events return through user space. In that overload the backlog lasted about 400 ms longer; on an idle host there was no difference.

**Still open.** A stall beyond the timeout doubles the digit. Without a timeout, an event that rtpengine withholds would stop the party's audio for good.

**Tests.** `InputQueue.NoPacketFollowsAnEventUntilTheTranscoderHasSentItOrATimeout`. `TranscoderStallTest` delays one event before a real rtpengine: by 180 ms, and in
`KnownIssueStallBeyondTheConfirmationTimeoutDoublesADigit` by 400 ms.
