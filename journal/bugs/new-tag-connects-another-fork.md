# A 2xx without SDP connected another fork, or left a silent call

**Found by** a tester of [the earlier fix](evicted-fork-connects-wrong-party.md).

**Symptom.** Behind a later proxy, one fork sent a 183 with SDP, and another only a 200 without. The caller was connected to the first. Where the relay did recognize another fork, or had evicted it, the call stayed up without media.

**Cause.** A new tag counted as the same gateway's unless something showed another fork. And the script could not tell a 2xx whose answer was lost from one of a call that never had one, which [must stay up](example-ends-unanswered-call.md).

**Fix.** A new tag needs evidence. The script sends a hash of the Contact as `fork-contact`: an equal one continues the dialog, and another has no answer. Without that key, the early answer becomes a candidate, so a gateway resumes by sending, and a canceled fork does not.
With the flag `refuse-lost-answer`, a 2xx without an answer is refused if the call has had one, and the script then sends BYE as for refused SDP.

**Limit.** A B2BUA that passes on its forks' SDP and tags under one Contact sends the same messages as a gateway that changes its tag.

**Cost.** With a script that lacks `fork-contact`, such a gateway loses 200 ms of audio. During an outage, a 2xx without SDP holds its worker for two commands, as one with SDP does.

**Tests.** `SipKeys.NewTagContinuesADialogOnlyWithoutASignOfAnotherFork`, `FinalResponseWhoseAnswerIsLostIsRefusedForGood`, `Dialog.NewTagContinuesAnEarlyDialogOnlyOnceItsEndpointSends`, and `test_final_response_with_a_new_tag_and_without_sdp`.
