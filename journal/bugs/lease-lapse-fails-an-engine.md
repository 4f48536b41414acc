# A lapse of the lease can fail a healthy engine (open)

**Found by** the simulation's stricter check of refusals: seed 748 with `--basic-faults --http-only`.

**Symptom.** One of two engines had a delay of 48 ms. The active declared the other one down, moved its calls, and refused requests
when the delayed one failed too.

**Cause.** Without a lease the active sends no media, so no engine's packet count advances. The delayed engine's replies still show
progress for their round trip, which makes the other engine seem to have stalled alone.

**Not fixed**, and not attempted. The health monitor would have to ignore the replies to probes that were sent without a lease.
The simulation excuses this refusal for 300 ms after a lapse during which an engine's media was delayed.

**Test.** `KnownIssueLeaseLapseFailsAnEngineIfAnotherOnesRepliesAreDelayed`.
