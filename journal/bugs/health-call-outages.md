# The health call takes a working engine out

**Found by.** Independent tests with a paused rtpengine, and with its `final-timeout`.

**Symptom.** After a pause of 2 s, the engine stayed down for a minute. With `final-timeout`, all engines reported a
restart at the same moment.

**Cause.** rtpengine stops reading a socket with 250 queued packets, and the agent kept sending. It also kept one health
call for ever, and took its end for a restart.

**Fix.** At most 40 health packets wait, and media is dropped after 800 ms without output. The health call is replaced
every 5 s, and when its packets do not return. The old call gets four more packets once the new one is ready, so a
restart between the two is still noticed. The cost: one more session in rtpengine, and its log lines.

**Tests.** `RtpengineTest.ResumesHealthAndMediaAfterALongPauseOfTheEngine`,
`PreparedCallsTest.FinalTimeoutOfTheEngineIsNoRestart`.
