# A joint view could wait for syncs that nobody was asked for

**Found by** an independent tester, who read the change that syncs before each acknowledgment.

**Symptom.** While voters are removed, one failed disk among the remaining ones could keep the joint view for good, and every response timed out.

**Cause.** A joint view needs syncs from a majority of the old voters too, but the active sent no log to a retired voter that was not listed.

**Fix.** Every reachable voter of the view receives the log. A retired one is still not listed again.

**Test.** `JournalTest.JointViewGetsTheSyncsOfUnlistedVotersThatAreBeingRemoved`.
