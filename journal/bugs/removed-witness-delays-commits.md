# The removal of a witness stopped commits for one view

**Found by** seed 57420 of release 0.3.0's simulation. A review of the code traced it.

**Symptom.** A digit that needed a commit exceeded its bound by 3 ms during a change of the voters.

**Cause.** The view that ended the change still listed the removed witness's journal. The link to that witness ends with the same view, so commits waited until a further view had evicted the journal.

**Fix.** That view drops the journals of removed witnesses, if the rest are a quorum.

My first test passed without the fix, because a witness's journal is evicted before the change unless the old voters' quorum needs it.

**Test.** `VoterChangeTest.ViewThatRemovesAWitnessDoesNotListItsJournal`.
