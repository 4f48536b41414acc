# A silent engine counts as having accepted a change

**Found by.** Independent testers of the media features, of the core and of the clients' record.

**Symptom.** `pause recording` got `ok` while the call's engine was stalled and no other could take the call. The engine
woke, and recorded 54 packets and two digits that were sent after the reply. Likewise, an update that no engine can serve got 200 in 9 of
10 calls whose engine had just crashed, and those calls stayed silent.

**Cause.** The verdict on a tentative update asked whether the engine still owed a receipt or an acceptance. An engine that is down
owed neither, so the update was final. But the call keeps its pin for up to 1 s, and its packets still went to that engine.

**Fix.** Only an engine that is up accepts a change. The update waits until the engine resumes or the call has moved. If the call
ends up unpinned, the update is refused with `no_capacity`, unless it only ends a recording: no engine gets the packets then.

Two more paths to the same leak were found by reading:

- A `SessionFailure` has no version. One that was on its way when the pause was logged counted as the engine's answer to the pause, and a
  recording error accepts a change. The receipt for a description precedes its failures, so the relay now ignores a failure that comes before it.
- An engine that woke with a backlog applied a later `start recording` after 8 batches, and recorded the rest of the pause. That
  update now waits until the sockets have been read to their end.

The first version refused `stop recording` for an unpinned call with metadata, because the stop clears that too. An independent tester of the fixes found it.

**Not chosen.** A new pin token for each unconfirmed update would answer at once, but costs a recording part after a stall of 20 ms. A flag
in each tunnel packet would be exact, but rtpengine cannot honor it.

**Cost.** While a call's engine is down and no other has room, a change of its codecs or service waits for up to 1 s, and then fails.

**Tests.** `tests/control/silent_engine_test.cpp`; `MediaPlaneTest.RecordingResumesOnlyAfterThePacketsThatWereQueuedDuringThePause`.
