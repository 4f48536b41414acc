# One pause made the path to an engine seem lossy

**Found by** the simulation: `--basic-faults --http-only --seed 37`.

**Symptom.** A switchover 0.6 s after an engine's pause of 1.4 s drained that engine, which cost a stream one packet.

**Cause.** The engine answered its backlog of probes at once and out of order. The standby counted each reply after a gap as a separate occasion, and three make a path lossy.

**Fix.** Gaps within 2 ms of each other are one occasion.

**Test.** `LossEstimator.ReorderedRepliesToOneBacklogAreNoRecurringLoss`, and that seed.
