# Legs stayed mute after the missing engine had reported

**Found by** an independent test of pauses. Release 0.1.0 did not have the fault.

**Symptom.** The standbys paused for 100 ms, and then the active's host for 400 ms. All 12 receive-only prompt calls stayed silent, although every node had resumed.

**Cause.** After a merge that lacks an engine, each leg waits for a packet from its SBC. Nothing else ended that wait, not even that engine's report.

**Fix.** `UnconfirmedLegs` notes the legs of the engines' own records, and confirms them after the last late report. It omits calls that only a stale relay had or that
have been updated. It confirms nothing if a late roster differs, because the records may then be obsolete. After 2 s it confirms only legs whose SBC is not expected to send.

**A fault in the first version.** The simulation showed a call whose teardown was lost. Another call took its endpoint and ended while the engine was missing, and the
first then resumed there. A leg is now omitted if its endpoint has been released since the merge.

**Cost.** 16 bytes per leg after an incomplete merge.

**Open.** The legs still wait after a further takeover, if the rosters differ, if most engines were missing, or if the group had had no active for 2 s.

**Tests.** `MergeTest.LegsResumeOnceTheMissingEngineHasReported` and the five after it.
