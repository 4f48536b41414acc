# The `DELETE` of a missing engine's call got 404

**Found by** the work on [successive merges](successive-merges.md).

**Symptom.** The answer said that an acknowledged call did not exist, although this request ended it.

**Cause.** The relay cannot tell such a call from one that never existed, for which 204 would be wrong.

**Fix.** The teardown takes effect, but gets 503 `overloaded`, like a read of an unknown call. The retry gets 404, as after any first attempt without an answer.
An ng `delete` is answered as before, because a proxy does not repeat it.

**Failed attempt.** Refusing also after a merge without any copy failed the simulation: that is every start of a group whose nodes have all restarted. The answer is still 404 then.

**Cost.** One retry per `DELETE` of an unknown call while a merge lacks an engine.

**Test.** `MergeTest.TeardownOfAMissingEnginesCallTakesEffectButIsRefusedOnce`.
