# With the control network down, one engine's crash takes down the healthy ones

**Found by.** An independent tester of the system's limits.

**Symptom.** The control network was down, which the group tolerates. An engine with 6,000 recorded ng calls then crashed. With two engines, the
survivor had three control timeouts, and the worst gap was 1,446 ms. With 20 engines and 120,000 calls there were 50, and gaps of 7.9 s.

**Cause.** A Keepalive shares one ordered stream with the sessions. Over the media network that stream had a window of 77 KB, and each session carried
the call's dialogs, 1 to 2 KB. So the Keepalive waited over 150 ms, the engine counted as down, and its calls joined the other engines' queues.

**Fix.** Each step was measured with two engines on four shared cores, at 2% to 7% steal time.

| Change | Result |
|---|---|
| Progress of a backlog on the link, in either direction, restarts the engine's silence. Sessions omit `signaling_state`, which leaves 165 bytes each | No control timeout in 4 runs; gaps of 370 to 556 ms |
| The window is 307 KB, and segments are not repeated after an acknowledgment has shown that the peer was only slow | The transfer of 1 MB takes 165 ms instead of 210 ms, although steal time had risen to 25%. The gap was 491 ms, and 520 ms with the control network up |

A trace showed that the round trip is 6 to 25 ms while the engine starts sessions, so the window limited the rate. The first guess, that
retransmissions did, was wrong: a needless timeout repeats only two segments.

**Not chosen.** Counting every acknowledgment as an answer would keep an engine up that reads its messages and ignores them. A receipt per page of
sessions needs no help from the link, but a page can take longer than the timeout.

**Cost.** An engine behind a slow link stays up for as long as its backlog moves. It gets no new call meanwhile.

**Tests.** `ControlOutageTest.EngineStaysUpWhileItReceivesTheSessionsOfACrashedOne`, `AcknowledgmentTest.SessionHasTheCallWithoutItsSignalingState`,
`MultipathTest.ReportsProgressOnlyWhileABacklogMoves`.
