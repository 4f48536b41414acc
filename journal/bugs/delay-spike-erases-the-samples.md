# One slower reply left a slow SBC without a sample 35 s later

**Found by** an independent tester of fleets and probes.

**Symptom.** An SBC had a round trip of 600 ms, and one reply took 900 ms. 35 s later two teardowns took 0.11 s, and the next calls on their ports got the old audio.

**Cause.** `PathDelays` kept one maximum per address, and discarded each sample below 80% of it. When the maximum expired, none was left.

**Fix.** It keeps a maximum for each of eight periods of 5 s.

**Cost.** A sample lasts up to 40 s instead of 35.

**Test.** `EndpointReuseTest.DrainStaysLongAfterTheLongestSampleHasExpired`.
