# A new active that no engine answers leaves ng commands unanswered

**Found by.** An independent test that cut all engines' media links and then killed the active.

**Symptom.** Offers and deletes got no reply, so each blocked a proxy's worker until its timeout.

**Cause.** A new active holds its responses until a probe reply shows that its predecessor is fenced.

**Fix.** A setup's refusal for lack of capacity is no longer held, since such a call has no packets. After 1 s of the
outage, new offers are refused.

**Still open.** Other commands stay unanswered. Success would promise a fence that is unconfirmed, and an error would be
wrong too, because the command has been applied. ng has no reply for an unknown outcome.

**Tests.** `test_ng_commands_get_replies_while_no_engine_answers_the_new_active` asserts the refusal, and is expected to
fail at the `delete`.
