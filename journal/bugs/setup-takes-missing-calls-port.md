# A setup took the virtual port of a missing engine's silent call

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent check of clients' records under faults.

**Symptom.** The call was on hold, and was lost when its engine reported. A second test lost three sending calls in each of three runs, because one leg of each was between talkspurts.

**Cause.** A merge guessed the free ports from the newest call that it knew, and from the ports that receive packets.

**Rejected.** A fixed reserve of ports would reduce every group's capacity, and calls from an earlier recovery could still hold them.

**Fix.** The roster names spare ports, which are far from the front of the allocation order, and the active renews them before the allocation gets there.
An incomplete merge allocates those first: the rest of the never-used ports, or else up to 1,024 released ones. The guess for further ports now also avoids the neighbors of a port that receives packets.

**A fault in the first version.** A second merge during the same wait allocated the same released ports again, and an independent test lost five of five calls. A merge now removes them from the roster.

**Cost.** One roster change per 32,768 allocated ports, or per quarter of the free ones, and up to 4 KiB in the roster.

**Open.** Setups beyond the spare ports still get guessed ones, and so do those after a second merge during the same wait. Only storing each allocation on a second engine
before the answer would name all ports in use. Refusing those setups would close the group for up to 5 minutes whenever the engine is dead.

**Tests.** `MergeTest.EmergencySetupAvoidsThePortOfAMissingEnginesSilentCall` and `WrappedSlotsMergeTest`.
