# The last relay stayed silent after its interface was recreated

**Found by** a review of the documented limits.

**Symptom.** With both standbys dead, the active's media interface was deleted and created again, as a driver reload does. All 30 calls
were still silent 25 s later, and would have been until an operator acted.

**Cause.** Only a new process attaches to the new interface, and a relay exited only once a standby had taken over. That rule
dates from when the calls died with the last relay.

**Fix.** An active exits without a successor once its interface has changed, its media link has been down for 10 s, and an engine is
connected. The new process merges the engines' copies. The same case now has a gap of 12 s, and loses no call.

**Cost.** If an engine is dead at that moment too, its calls are lost, since they could not be re-pinned without a link. The 10 s leave time for
a restarting peer to take over instead.

**Tests.** `test_last_relay_restarts_and_recovers_its_calls`, `InterfaceMonitorTest.OutageTimesOutOnlyWithAChangedInterfaceAndAConnectedEngine`.
