# The `DELETE` of a missing engine's call got 404

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** the work on [successive merges](successive-merges.md).

**Symptom.** The answer said that an acknowledged call did not exist, although this request ended it.

**Cause.** The relay cannot tell such a call from one that never existed, for which 204 would be wrong.

**Fix.** The teardown takes effect, but gets 503 `overloaded`, like a read of an unknown call. The retry gets 404, as after any first attempt without an answer.
An ng `delete` is answered as before, because a proxy does not repeat it.

**Failed attempt.** Refusing also after a merge without any copy failed the simulation: that is every start of a group whose nodes have all restarted. The answer is still 404 then.
A second attempt refused only for the 32 s in which reads are refused. It gave the right answer for a silent engine's call, but failed 2 of 300 seeds: a group that had lost
all its nodes refused the teardowns of refused setups while no fault was present. The relay has the same state in both cases, and 204 would be wrong in the second.

**Cost.** One retry per `DELETE` of an unknown call while a merge lacks an engine.

**Tests.** `MergeTest.TeardownOfAMissingEnginesCallTakesEffectButIsRefusedOnce`. `KnownIssueTeardownGetsNotFoundWhileAMergeHasNoCopy` shows what remains.
