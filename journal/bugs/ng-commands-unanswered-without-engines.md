# A new active that no engine answers leaves ng commands unanswered

**Found by.** An independent test that cut all engines' media links and then killed the active.

**Symptom.** Offers and deletes got no reply, so each blocked a proxy's worker until its timeout.

**Cause.** A new active holds its responses until a probe reply shows that its predecessor is fenced.

**Fix.** A response that describes no call and waits for no drain is no longer held, since it promises nothing about
packets. That covers refusals, unknown calls and an ng `delete`, whose port the next call waits for. After 1 s of the
outage, new offers are refused.

**Commands that keep a call** stayed unanswered at first. Success could confirm an endpoint that a request of the
previous active assigned, and ending the hold after a timeout would give up what a guard adds to the lease. They now get
an error after 1 s, and [a setup is reverted](../tentative-changes.md#what-was-not-obvious).

**Tests.** `test_ng_commands_get_replies_while_no_engine_answers_the_new_active`, `EngineOutageTest`.
