# The teardowns of one slow SBC stopped the reaping of all calls

**Found by** an independent tester of fleets and probes.

**Symptom.** While an SBC with a round trip of 800 ms ended a call every 8 s, 10 of 10 silent calls of other SBCs outlasted three idle timeouts.

**Cause.** A drain that was older than 1.1 s counted as a stall of the relay, which restarts all idle timers. That SBC's drains take 1.2 s by design.

**Fix.** Such a drain moves to [a second queue](../drain-evidence.md) after the configured interval. Only the first queue shows a stall.

**Test.** `EndpointReuseTest.TeardownOfASlowSbcDoesNotDelayReaping`.
