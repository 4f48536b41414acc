# A switchover or drain began up to 1 s after a loss had ended

**Found by** the simulation: seed 2178, and seeds 405, 1417 and 2293 of `chaotic_restart`, had a gap of 3 to 9 ms after the cluster had settled.

**Cause.** A loss counted as ongoing for 1 s, and the active hands over after 500 ms, so a short loss moved the calls when it was over.
That costs a short gap, and a drain splits recordings.

**Fix.** A move begins only within 100 ms of a lost probe. The 500 ms still run across pauses of up to 1 s, so a flapping link is
left at its next outage.

**Cost.** A drain of an engine with a flapping link advances only for 100 ms after each outage.

**Tests.** `ActiveStaysIfItsLossEndsBeforeTheSwitchoverIsDue`, `EngineKeepsItsCallsIfABetterOneAppearsAfterItsLossHasEnded`.
