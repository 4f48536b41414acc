# A delete for one fork or request ended a live call

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** A call was deleted by the failure of a second INVITE with its Call-ID, by one fork's `to-tag` while another still rang, and
by a repeated rejection. Without flags, a BYE to a second fork silenced the first, and silent early media was reaped. Many early dialogs
made the relay refuse the winning answer.

**Cause.** A `delete` that matched nothing specific ended everything, and the example sent no via-branch for a failure. The limits on dialog
state refused the newest dialog.

**Fix.** A `delete` with a known request's via-branch concerns only that request, and one without `final` ends no accepted dialog if it has a
via-branch or another fork is open. One with only a `to-tag` keeps the shared offer. If a fork's `delete` may have meant the whole call, the idle
timeout applies even on hold. Without flags, a call has four idle timeouts for its first packet. The oldest early dialogs are evicted.

**Still open.** Without flags, the `delete` for a failed request that had no SDP has exactly the fields of a BYE's: the tags and an unseen
via-branch. Keeping the one call means forwarding media after every BYE. `Delete.FailedRequestWithoutSdpEndsACallWithoutFlags` shows it.

**Cost.** A call that did end can stay for one idle timeout. Without flags and via-branch, a held call whose BYE follows an
unanswered re-INVITE stays for the hold timeout ([why](ng-live-call-reaped.md)).

**Tests.** `tests/ng/delete_test.cpp`, `Dialog.EarlyDialogsDoNotCrowdOutTheWinner`, `test_failure_of_an_invite_that_was_forked_before_the_proxy`.
