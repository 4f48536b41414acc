# A 2xx without any SDP answer ended its call

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md).

**Found by** an independent test of the example proxy. Release 0.1.0 did not have the bug.

**Symptom.** A callee sent a 200 and no SDP at all. The proxy sent BYE to both sides, although a re-INVITE could have connected them.

**Cause.** `query` with `final` had become an error for a dialog without an answer, so that a call whose early answer was refused would end.
That also caught dialogs in which nothing was refused.

**Fix.** The relay takes such a 2xx for an answer with port 0, and returns a `warning`. The example adds the flag `fatal`, which keeps the error, only
after it has dropped a provisional response. Ignoring the error in the proxy would have left the call ringing, so that its BYE kept it for an hour.

**Wrong guess.** The first version passed its unit test and failed with Kamailio, which swaps the two tags in a `query` for a response.

**Tests.** `Dialog.ReinviteConnectsADialogWhoseFinalResponseHasNoAnswer` and `test_reinvite_connects_a_call_whose_final_response_has_no_answer`.
`test_refused_early_answer_and_a_final_response_without_sdp` still passes.
