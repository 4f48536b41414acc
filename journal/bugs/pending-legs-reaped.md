# Legs that waited for their claims were reaped

**Found by** an independent tester of fleets and probes.

**Symptom.** Two groups lost power, and one returned over 60 s after the other. The first had by then removed all its calls as idle, although their SBCs kept sending.

**Cause.** A pending leg has no endpoint in the data plane, so its packets were no activity.

**Fix.** A call with a pending leg has the hold timeout. The grant restarts the idle timer.

**Test.** `FleetTest.LegThatWaitsForItsClaimIsNotReaped`.
