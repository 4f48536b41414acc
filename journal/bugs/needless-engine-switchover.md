# An active that missed one engine handed over although every call had audio

**Found by** an independent test of [the handover to a standby with more engines](successor-reaches-fewer-engines.md).

**Symptom.** The active lost one engine of three, and all calls moved to the others. It then handed over to a standby that could not reach the SBCs, which no relay
detects, and 16 of 16 streams went silent. An engine without a route to the virtual IP caused a switchover every 10 s. A switchover that timed out was repeated twice a second, and kept out the operator's.

**Cause.** The decision compared only the numbers of reachable engines, and did not remember a cancelled attempt.

**Fix.** The control thread reports whether a call is unpinned or on an engine that is down, an engine has refused one, or a request was refused for capacity in the last second. Without that, only an active that
reaches no engine hands over. An attempt is repeated with the same successor only after 10 s.

**Failed attempts.** At first only unpinned calls counted. A call keeps its pin for 1 s, so an independent test measured 1.17 s for a further engine's crash.
Remembering the deficit across a tie of the two counts was a wrong guess, and changed nothing.

**Cost.** The active keeps working with less reserve, so one setup can be refused before it hands over. A drain that has no reachable target does not end.
With such a shortage, it still hands over to a standby that cannot reach the SBCs.

**Tests.** `LossyLinkTest`: `ActiveThatMissesAnEngineStaysWhileEveryCallHasOne`, `ActiveThatMissesAnEngineHandsOverOnceItRefusesASetup`,
`ActiveThatMissesAnEngineKeepsTheDeadlineOfAnEngineCrash`, `KnownIssueActiveThatReachesOnlyADrainingEngineStays`;
`GroupTest.CancelledSwitchoverForEnginesIsRepeatedOnlyAfterTenSeconds`.
