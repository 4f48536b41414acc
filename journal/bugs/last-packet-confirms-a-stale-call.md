# One last packet confirmed a stale call, which kept a reused port for 2 to 3 s

**Found by** the tests of release 0.3.0, as a known issue. An independent reader of the code found two more paths.

**Symptom.** An ng offer was retried on the port of a call whose teardown was lost. If that call's last packet arrived just after the offer, the new call's party heard the old call for 2 to 3 s.

**Cause.** A candidate needed 200 ms of RTP, but one packet confirmed a challenged holder. A second challenge was ignored until the first confirmation was committed, and the reply waited for no drain.

**Fix.** The log command `challenge_leg`, of feature level 2, gives each challenge a number and starts a drain. Only a packet that arrives 200 ms later confirms, and only a report with the current number counts.
The muting after an outage has no such delay. A holder that has been silent for 100 ms while a candidate sends is also muted, until its next packet.

**Cost.** A late copy of an offer mutes a live holder for 200 ms instead of one ptime, and its reply takes 100 ms.

**Tests.** `SourceMonitorTest.LastPacketsOfAnEndedCallDoNotAnswerAChallenge`, `ChallengeTest`, `NodeTest.ChallengeLeavesTheHolderUnconfirmed`.
