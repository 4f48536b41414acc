# The first 2xx during a relay outage ended its call

**Replaced.** The script that this file describes has given way to [a stateless one](../stateless-proxy.md).

**Found by** a review of [the fix for established calls](outage-ends-signaling-calls.md).

**Symptom.** If the callee answered while all relays were paused for 3 s, the example proxy forwarded the 200 with port 0 and sent BYE.

**Cause.** The example tested the relay only for confirmed dialogs. Its `query` fails for an unknown call, and an INVITE without SDP has
no call before its 2xx.

**Fix.** A `query` with the flag `probe` succeeds for an unknown call. For a known one it is a write, so it also fails while the group has
neither an engine nor a standby. The example sends it before every 2xx to an INVITE, and drops the response while it fails.

**Rejected.** Sending the `answer` itself from `reply_route` would save a command, but a script cannot tell its timeout from refused media.

**Cost.** One more ng command and replicated update per call.

**Remaining limit.** The call still ends if the outage lasts over 20 s, or starts between the two commands. SIP retransmits a 2xx for only 32 s.
Dropping every copy would leave a call that can never be anchored without a BYE to its caller: `test_final_response_is_dropped_for_as_long_as_it_is_retransmitted`.
An independent test found that a 2xx with the call's first offer also ended it while no engine or standby was up, because the probe of an
unknown call tested neither. With the [flag `new-call`](ng-late-offer-refused-while-engine-is-missing.md) it does.
A pause of all engines for 3 s then ended 2 of 30 such calls instead of 15: an engine that was up refused those two.

**Tests.** `test_first_final_response_while_all_relays_are_silent`, `FrontEnd.ProbeFailsOnlyIfTheCallCannotBeChanged`.
