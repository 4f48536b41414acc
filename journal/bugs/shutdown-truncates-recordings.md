# An orderly shutdown truncates recordings

**Found by.** An independent test of the operator's procedures.

**Symptom.** After six orderly shutdowns, 48 of 120 recorded calls lacked up to 660 ms.

**Cause.** The agent exited with `delete` commands still queued, and rtpengine does not flush open recordings at
SIGTERM.

**Fix.** `~BackendDriver` waits until all commands are answered, rtpengine's port is closed, or 2 s pass without a
reply. The cost: the exit takes 2 s longer if rtpengine hangs.

**Tests.** `RtpengineTest.FinishesAllRecordingsBeforeTheAgentExits`.
