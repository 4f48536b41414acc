# A callee's UPDATE right behind its 200 ended the call

**Found by** an independent test of the example proxy.

**Symptom.** A callee sent its first answer in a 200, and an UPDATE within 1 ms. The proxy ended 30 of 30 such calls.

**Cause.** Another worker of the proxy sent the UPDATE's `offer` first, because a 2xx waits for a probe. The relay did not know the callee's tag yet, and
added a fork that had only the callee's offer. The `answer` then matched that fork, and found no offer in it.

**Fix.** The relay marks such a fork, and the answer turns it into a pending re-offer of its own dialog. Its rejection does not end that dialog.

**Rejected.** Binding the UPDATE to a fork when it arrives is simpler, but only the answer's `via-branch` tells which fork. A wrong guess would let
another fork's failure end the call.

**Without [the SIP keys](../sip-keys.md).** If the callee sends its UPDATE before any answer, against RFC 3311, and the caller accepts it, the dialog has the UPDATE's `via-branch`. The INVITE's
failure then misses it, and the call stays until its timeout. Release 0.1.0 deleted it, and so do the keys (`SipKeys.FailedInviteEndsADialogThatOnlyAnUpdateHasConnected`).

**Tests.** `Dialog.ReofferOvertakesTheAnswerOfItsSender` and `Dialog.RejectedReofferOvertakesTheAnswerOfItsSender`.
