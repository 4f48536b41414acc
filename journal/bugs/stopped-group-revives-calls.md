# A restarted group sent ended calls' audio to other calls

**Found by** an independent test of the operator's procedures. A group was stopped, its SBC prefix moved to another group, and the SBC
reused its ports there. When the first group started again, 10 of 10 new calls received the old calls' prompts.

**Cause.** Engines keep a group's records without a time limit, and a complete merge trusted them however old they were. An SBC that
cannot reach a group ends its calls anyway.

**Fix.** An engine's report says how long no active has kept its records current. If that is 2 s or more on every engine, each leg waits
for a packet from its source, as it does after an incomplete merge. The example proxy repeats a `delete` for 2 s.

**Rejected.** Ending all calls on the last relay's SIGTERM would miss a crash, and would make an orderly restart worse than a crash.

**Cost.** After such an outage, a leg whose SBC sends neither RTP nor RTCP gets no audio.

**Test.** `MergeTest.LegsWaitForTheirSourcesAfterALongOutage`.
