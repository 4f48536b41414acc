# An engine is listed twice during an outage of all engines

**Found by.** A test of the outage alert.

**Symptom.** `ctl engines list` and the metrics had two entries with one name.

**Cause.** The table keeps a replaced incarnation until a live engine has its records.

**Fix.** The status omits such an incarnation once it has no calls.

**Tests.** `EngineStatusTest.RestartedEngineIsListedOnce`.
