# A repetition after a takeover undid an acknowledged update

**Found by** an independent test of [the fix that introduced it](refused-update-survives-a-takeover.md). No release had it.

**Symptom.** A call whose recording had failed got a prompt, with 200. The prompt's file was removed, the call was drained, and the active was killed. A duplicate of the `PATCH`
then took the call back to its previous version.

**Cause.** The new active took "no engine has accepted it" for "not acknowledged". A review of all answers about a pending call found four exceptions, and each was reproduced in a scripted group:

| Answer while the call is pending | Fix |
|---|---|
| The refusal is one that the call has without the update | Only an update that every refusal fails is marked `is_undoable` in the log |
| An active that lacks the previous description answers a repetition, and a relay that has it takes over next | A standby drops what it has kept when another relay starts an epoch |
| A late report restores an acknowledged update, which looked like a new one in the log | Only a client's update is marked |
| A read at the new active, from which ng answers some repetitions | It waits for the engines' decision, and a refusal undoes the update first |

A read also waits for the commit if the last engine has just failed. With any engine up, its receipt for the roster already implied that commit.

**Cost.** A refused update of a call that was already recording stays after a takeover, and so does any after two takeovers. Undoing the former safely would need a further commit before
each acknowledgment with a recording error. `PutRule` has one new field, which older relays ignore.

**Tests.** `RepeatedUpdateTest.StaysIf*`, `IsNotAnsweredUntilTheFailureOfTheLastEngineIsCommitted` and `RefusalAfterTakeoverTest.ReadDoesNotReturnTheChangeBeforeItIsUndone`.

**Replaced** by [tentative changes](../tentative-changes.md), which record in the log what this fix inferred.
