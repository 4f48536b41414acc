# The example proxy deleted the winner's call for a losing fork's message

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md).

**Found by** an independent test of the clients.

**Symptom.** An answered call went silent when the relay refused another fork's SDP: a 200 to an UPDATE that had crossed that
fork's BYE, or the ACK for a second fork's SRTP offer.

**Cause.** The route `END_CALL` sent a `delete` for the whole Call-ID.

**Fix.** It names its own dialog, with `final` and both tags. There is no cost.

**Test.** `test_refused_late_offer_of_a_second_fork_keeps_the_first`.
