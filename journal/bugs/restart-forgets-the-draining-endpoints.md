# A restart during a stall forgot the draining endpoints

**Found by** seed 22 of the simulation's `stalled_sbc_path` episode, just after that was restored.

**Symptom.** A new call got a packet of the stale call whose port it had taken.

**Cause.** The setup's response waited for the path check while the network held that packet. The only relay then restarted. Drains are in memory, so it answered the repeated setup at once.
The [earlier fix](restart-in-a-stall-skips-the-path-check.md) covered only teardowns, which always start a drain.

**Fix.** For the path check's timeout after a recovery, a response that assigns endpoints starts a drain of them.
Marking only the endpoints of detached legs would have missed those of deleted calls, which the table no longer has.

**Cost.** In those 1.5 s, setups and updates take the drain interval and a probe longer.

**Remains.** This is from reading: a standby that gets its table during a stall, and then takes over within the same stall, may lack those drains too.

**Test.** `EndpointReuseTest.SetupAfterARestartOfAllRelaysWaitsForThePathOfAnEndpointThatWasDraining`.
