# A relay that could not receive cost the group every call

**Found by** the promise audit, and independent tests of the core and of recorded traffic.

**Symptom.** An active with a lossy or one-way link evicted its healthy standbys, or a standby with one deposed both other relays. Its crash then erased
every call, in 7 of 8 trials. Without a crash, calls were silent for the whole fault.

**Cause.** One write to etcd changed the view, and needed no received message. Relays outside the view could never take over, and discarded their tables.

**Fix.** A view needs a majority of [voters](../voters.md), which accept only requests that echo a recent reply. Any relay may win if no listed one does,
and first [merges](../recovery.md) the engines' records.

**Cost.** New protocols between relays and with engines, so the upgrade ends a group's calls. Each setup waits for its engine's receipt.

**Tests.** `DetectorTest.ActiveThatCannotReceiveIsReplaced`, `StandbyThatAloneMissesTheActiveIsEvicted`, `ActiveWithALossyControlLinkHandsOverAndEvictsNobody`,
`tests/system/regression/test_evicted_standbys.py`, `models/voters.pml`.
