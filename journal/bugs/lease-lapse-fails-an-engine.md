# A lapse of the lease can fail a healthy engine

**Found by** the simulation's stricter check of refusals: seed 748 with `--basic-faults --http-only`.

**Symptom.** One of two engines had a delay of 48 ms. The active declared the other one down, moved its calls, and refused requests
when the delayed one failed too.

**Cause.** Without a lease the active sends no media, so no engine's packet count advances. The delayed engine's replies still show
progress for their round trip, which makes the other engine seem to have stalled alone.

**Fix.** The active judges no engine while it has no lease. An earlier guess was that the health monitor would have to
ignore each reply to a probe that was sent without one. The simulation no longer excuses this refusal.

**Test.** `LeaseLapseFailsNoEngineIfAnotherOnesRepliesAreDelayed`.
