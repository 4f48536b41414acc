# A call that only a draining engine could serve stayed silent on another

**Found by** independent tests of drains with a prompt that only one engine had, and by reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| After a refused update, 6 of 10 calls stayed silent on other engines. `drain --wait` could return before a call came back | A refusal counted as final for ever once it had been reported, even while the call was trying another engine. The drain's source was then forgotten | A refusal is final only while the call stays on the engine that refused it last |
| The call did not return after a pause of the draining engine, or after a takeover during its move | Only a drain by the same active recorded where the call had come from | A call that its engine refuses again, with no other left, tries every draining engine. By then a refused request has been undone, so no setup or update lands there |
| Within a minute of a refused drain, SIGTERM moved no call, and acted as a crash after 30 s | The earlier refusals still applied | A leaving engine's calls try every other engine again |

**Cost.** A drained engine can get a call that would otherwise be silent, even after `drain --wait` has returned. Without a recorded source, the return
takes up to 1 s. A call that the others still refuse loses its audio at the SIGTERM instead of 30 s later, as it does without an earlier drain.

**Tests.** `RefusedDrainTest`: `RefusedCallReturnsAfter*`, `CallReturnsAtOnceAfterARefusedUpdate`, `CallWhoseRecordingHasFailedCountsForItsSourceDuringADrain`
and `LeavingEngineRetriesARefusedDrainAtOnce`. The last one replaces `KnownIssueDrainIsNotRetriedWithinTheLeaveTimeout`, whose engine never started to leave.
