# The example proxy blocked and leaked under plain load

**Replaced.** [The stateless script](../stateless-proxy.md) has replaced that example, and keeps this fix.

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** At 300 calls/s whose 200 changed the port of the 183, 2,949 of 3,000 calls took over 1 s. Kamailio kept a table entry for
every ended call. Offers whose replies were lost held capacity for an hour.

**Cause.** An update that released a port waited 100 ms for the drain, and blocked a worker. The module keys its table by Call-ID and
via-branch, and a BYE has its own. Unanswered calls had the hold timeout.

**Fix.** ng updates are answered at their commit, as deletes are; the next call on the port still waits. The BYE's `delete` has no
via-branch, and other entries expire after 5 s. A `tentative` offer without a reported response is reaped after four idle timeouts.

**Cost.** The example sends one more ng command for each call that gets a 1xx without SDP.

**Tests.** `Dialog.UpdateDoesNotWaitForTheDrainOfItsOldPort`, `Delete.TentativeOfferGetsTheAnswerTimeoutUntilAResponseIsReported`, `test_proxy_keeps_nothing_for_an_ended_call`.
