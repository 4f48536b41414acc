# `call_detached` named a call that had left the endpoint

**Found by** an independent check of clients' records under faults, once, after an incomplete merge.

**Cause.** The merge had the call from a stale table, with an endpoint that it had since released. A call that took that endpoint caused the event, although the
late report then gave the stale call its new endpoint, or ended it.

**Fix.** A stale call is detached without an event. The event follows when the merge of its engine's record leaves it detached.

**Cost.** If that engine never reports, there is no event, and only a read shows that the leg is detached.

**Test.** `MergeTest.StaleCallIsReportedAsDetachedOnlyIfItStillHadTheEndpoint`.
