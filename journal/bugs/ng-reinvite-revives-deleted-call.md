# A re-INVITE revived an ng call that the operator had deleted

**Found by** an independent check of clients' records.

**Symptom.** After `DELETE /v1/calls/ID`, the SBC's next re-INVITE created the call again, in 5 of 5 runs.

**Cause.** ng may reuse a Call-ID, so its setups check only the tombstones of their dialog. HTTP does not know the tags, and stored none.

**Fix.** The HTTP teardown of an ng call stores one tombstone for all its dialogs. That of the identifier would not do: reaping stores it too, and there a re-INVITE should restore the audio.

**Cost.** Each HTTP teardown parses its call. After the tombstone lifetime a re-INVITE still starts a new call, since it looks like a late offer.

**Test.** `LateMessage.ReinviteDoesNotReviveACallThatTheOperatorHasDeleted`.
