# PomonaEngineDown resolves while the engine is dead

**Found by.** An independent test of the operator's tools.

**Symptom.** After 10 minutes the engine's series vanished, and the status showed all engines as up.

**Cause.** The table erased an engine that had been down for that long.

**Fix.** It stays until it restarts or an operator drains it. Only beyond 32 dead engines do they still expire, which
bounds the table.

**Tests.** `EngineStatusTest.DeadEngineIsReportedUntilADrainExpires`.
