# Two shorter timeouts reaped live ng calls

**Found by** an independent test of the fixes to the ng protocol.

**Symptom.** With plain `rtpengine_manage()`, a silent held call was reaped one idle timeout after a rejected re-INVITE. With any proxy, so
was a call that rang without SDP for four idle timeouts.

**Cause.** Both timeouts had been shortened to remove calls that had ended unnoticed, but the relay sees the same commands for live ones.

**Fix.** Both calls have the hold timeout again. A proxy may mark its first offer `tentative` and report the first 1xx, as the example does.
Only a tentative offer without that report is reaped early.

**Still open.** Without flags and via-branch, a BYE during the same side's re-INVITE has the fields of the rejection. The call stays until its idle or
hold timeout: `Delete.ByeDuringAReinviteKeepsACallWithoutFlags`.

**Cost.** Without `tentative`, an offer whose replies were all lost holds capacity for the hold timeout.

**Tests.** `Delete.HeldCallKeepsTheHoldTimeoutAfterARejectedReinvite`, `Delete.UnansweredCallGetsTheHoldTimeout`, `Delete.TentativeOffer*`.
