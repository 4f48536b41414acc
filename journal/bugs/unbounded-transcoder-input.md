# One call overloads a transcoder

**Found by.** Independent tests with oversized and with delayed packets.

**Symptom.** One G.729 leg with 1,400-byte payloads caused 14 engine failures in 6 s. A burst of 7 s of audio could
silence its own call for good.

**Cause.** Nothing limited the audio that one leg could make rtpengine transcode.

**Fix.** `admit_input` estimates a packet's duration from its size, and applies a token bucket per leg, in the kernel
and in user space. The cost: a backlog above 1 s is dropped, and is missing from a recording.

**Tests.** `TranscoderTest.DropsAPacketWithSecondsOfAudio`, `InputQueue.LimitsABurstAndLeavesNoGapInTheNumbers`.
