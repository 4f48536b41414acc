# The simulation expected a drain after an ng delete

**Found by** the simulation's `stalled_sbc_path` episode: its seed 21, and seed 191 of the mixed episodes, at commit 4fb29efb.

**Symptom.** "A packet arrived after its teardown was acknowledged", although the packet had left before the `delete`, and its port had no new call.

**Cause.** The check was wrong. The reply to an ng `delete` waits for no drain; the reply that gives the endpoint to another call does. The checker allowed 100 ms for the last packet to arrive, which no relay can ensure while the network holds it.

**Fix.** For an ng `delete`, the time for which a stall has held a packet does not count toward those 100 ms. Without a stall, and for an HTTP teardown, the check is the same as before. So is the check that no packet reaches an endpoint of another call.

The episode had been removed because of these seeds and [a real defect](restart-in-a-stall-skips-the-path-check.md). It is back unchanged.

**Test.** `simulation_stalled_sbc_path`.
