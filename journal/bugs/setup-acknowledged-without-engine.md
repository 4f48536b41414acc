# Setups were acknowledged on engines that could not be reached

**Found by** a fleet run in which a partition spread over 300 ms.

**Symptom.** Calls were acknowledged and had no audio.

**Cause.** A response waits for its engine's receipt, but that wait ended when the engine was declared down, even if the call had no other.

**Fix.** A setup is acknowledged only while its engine is up. If the call is unpinned first, the relay erases it and answers `no_capacity`.

**Cost.** That refusal takes up to 1 s.

**Test.** `EngineHealthTest.SetupThatReachesNoEngineIsRefused`.
