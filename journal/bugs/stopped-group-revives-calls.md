# A restarted group sent ended calls' audio to other calls

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent test of the operator's procedures. A group was stopped, its SBC prefix moved to another group, and the SBC
reused its ports there. When the first group started again, 10 of 10 new calls received the old calls' prompts.

**Cause.** Engines keep a group's records without a time limit, and a complete merge trusted them however old they were. An SBC that
cannot reach a group ends its calls anyway.

**Fix.** An engine's report says how long no active has kept its records current. If that is 2 s or more on every engine, each leg waits
for a packet from its source, as it does after an incomplete merge. The example proxy repeats a `delete` for 2 s.

**Rejected.** Ending all calls on the last relay's SIGTERM would miss a crash, and would make an orderly restart worse than a crash.

**A fault in the first fix.** It made receive-only legs wait too, so music on hold stayed silent in 10 of 10 calls of an independent test.
They now wait only if their SBC belongs to another group.

**Cost.** After such an outage, a two-way leg gets no audio until its SBC sends RTP or RTCP.

An independent test showed that cost: a prompt to a silent two-way leg did not resume after 2.5 s without relays, in 3 of 3 runs.

**Failed attempt.** If the configuration listed no other group and every engine had reported, such legs resumed after outages of up to the idle timeout. That was withdrawn. A group that was
stopped need not know of a group that has since been given its SBC, and the original fault then returns. Only a packet from the SBC tells the two cases apart.

**Tests.** `MergeTest.LegsWaitForTheirSourcesAfterALongOutage`, `ReceiveOnlyLegResumesAfterALongOutage` and `KnownIssueSilentTwoWayLegOfALiveCallStaysMuteAfterALongOutage`.
