# The status promised to survive failures that no standby could forward after

**Found by** an independent test of the operator's tools.

**Symptom.** With both standbys' media ports down, `ctl status` and `pomona_survives_failure` said that the group would survive the loss of the active.
The same test found that `PomonaCallsRefused` did not match the outcome `engine_refused`, which its runbook entry describes.

**Cause.** The calculation asked only whether a relay would get a lease. The alert's pattern lacked that outcome.

**Fix.** A remaining relay must also be healthier than `partial_media`. The alert matches `engine_refused`.

A later test found the same for standbys that had lost their control links to the agents, or their paths to most engines, which costs no health. No alert fired, and after the
active's crash every setup was refused. The remaining relay must now also reach as many engines as the active, as for its `/healthz`, so `PomonaRedundancyLow` fires. That includes a lack of one engine that the calls would not need.

**Tests.** `GroupTest.SurvivingAFailureNeedsARelayThatCanForward`, `SurvivingAFailureNeedsARelayThatReachesAsManyEnginesAsTheActive`; `tests/relay/alerts_test.yml`.
