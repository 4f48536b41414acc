# A merge trusted a roster in which the other engines were vacated

**Found by** an independent check of clients' records under faults.

**Symptom.** After four faults in a row, deleted prompt calls played to the ports of newer calls for 2 to 3 s.

**Cause.** The only engine that reported had been cut off while the other two were down. They had returned since, but by its roster nothing was missing.

**Fix.** If most engines of the roster are silent, each leg waits for a packet from its source.

**Failed attempt.** The first version also counted engines that had been drained and stopped, so a smaller pool silenced receive-only calls at its
next merge. An independent test of the fix found that (`DrainedEnginesDoNotCountAsSilent`).

**Cost.** After such a merge, a leg whose SBC sends neither RTP nor RTCP gets no audio.

**Test.** `MergeTest.LegsWaitForTheirSourcesIfMostEnginesAreSilentEvenThoughVacated`.
