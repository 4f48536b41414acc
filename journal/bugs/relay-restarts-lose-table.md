# The table ended with the relays' processes

**Found by** the promise audit, and an independent test of the core.

**Symptom.** A restart of all relays lost every call. So did the active's crash just after its only standby had restarted.

**Cause.** Only the relays' memory held the table.

**Fix.** Engines store each call's rule, and a new active [rebuilds the table](../recovery.md) from them.

**Cost.** Each setup waits for its engine's receipt. A call is still lost if its engine and all relays fail together.

**Tests.** `MergeTest.RestartOfAllRelaysRestoresEveryCallAsItWas`, `test_calls_survive_sigterm_to_all_relays`, and the simulation's episode `crash_after_standby_restart`.
