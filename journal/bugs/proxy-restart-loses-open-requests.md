# A restart of the example proxy broke the calls that were ringing

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md), which closes the open cases below.

**Found by** an independent test of the example proxy. Release 0.1.0 has the bug too.

**Symptom.** Kamailio restarted between an INVITE and its responses. A 200 without SDP left the audio with a losing fork. A 200 with a late
offer was forwarded with port 0, early media was dropped, and a CANCEL never arrived. Calls that did connect outlived their BYE by an hour.

**Cause.** Only the transaction knew whether the request was a first INVITE and had an offer. A response without one was taken for a late copy of a 2xx,
and got no `final` flag.

**Fix.** The proxy puts its start time, those two flags and a late offer's media flags in its `Via`. A response with another start time and no transaction
takes the usual route with them. A CANCEL without a transaction is forwarded statelessly, as RFC 3261, section 16.10, requires.

The probe before a 2xx also depended on the `dialog` module's state, so a relay outage could end a call from before the restart at its next refresh.
It now also runs for every trusted source.

**Failed attempts.** `$Tb` has whole seconds, so a proxy that had run for under a second did not notice its restart.
At first a first INVITE's failure sent `delete`. An independent test showed that a copy of a 407 then ended the caller's retry, and one fork's 486 the other fork.

**Cost.** About 30 bytes in each INVITE, UPDATE and PRACK and their responses, and 35 or more in addition if the request has no offer.

**Still open.** A PRACK does not return the INVITE's `Via`. If it answers an offer from before the restart, it is taken for an offer, and the call is silent:
`test_prack_answers_an_offer_from_before_the_restart`. A CANCEL matches only the first fork.
A call that fails after the restart stays until its hold timeout: `test_call_that_fails_after_the_restart_is_deleted`.

**Tests.** `tests/system/test_sip_proxy_restart.py`.

**A fault in those tests.** They stop Kamailio milliseconds after its start. A child that was being forked missed `SIGTERM` and kept the port, once in 84 quick restarts.
The fixture now kills the process group, and waits until the port is free.
