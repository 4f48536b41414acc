# An active reported `serving` while its gateway was down

**Found by** an independent test of the operator's tools.

**Symptom.** The router in front of the SBCs was down and every call was silent. The active reported `serving`, and its `/healthz` succeeded.

**Cause.** Only a dead media link cleared `serving`.

**Fix.** So does a gateway that has not answered for 500 ms, if some legs are behind it and none is on-link. The gateway's silence alone is not enough: with on-link SBCs, a load balancer
would withhold requests from an active that serves them.

**Cost.** One atomic addition for each change of a leg. An active without calls cannot know where its SBCs are, and reports `serving`.

**Tests.** `Forwarding.GatewayOutageCutsOffARelayOnlyIfAllLegsAreBehindIt`, `test_active_does_not_report_serving_while_all_calls_are_behind_a_silent_gateway`.
