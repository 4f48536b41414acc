# A repeated setup was answered from a stale table

**Found by** an independent check of clients' requests under faults.

**Symptom.** After a stale standby had merged without one engine, a repeated `PUT` of a deleted call got 200 or 409, although `GET` got 503.

**Cause.** A setup for an existing identifier was answered from the rule without testing whether the missing engine may know a later state.

**Fix.** It is refused like a read or an update, until that engine reports or the merge ends.

**Test.** `EngineOutageTest.RepeatedSetupOfAStaleCallIsRefusedUntilItsEngineReports`.
