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

**A shorter gap.** The relay also waited 10 s for peers that had been down for hours. The wait now ends 10 s after the last contact with a
peer at the latest. With a standby that had been dead for 11 s, the gap fell from 12.6 s to 1.6 s.

**With journals.** A peer that had died less than 10 s earlier was still waited for, because its table was safer than a merge. Since
[the merge's removal](../merge-removal.md) a restart loses nothing, so the relay waits only while a peer answers, and needs no engine.

**Tests.** `LastRelayRestartsAtOnceIfItsPeersHaveBeenDownForTheTimeout`, `test_last_relay_restarts_and_recovers_its_calls`, `InterfaceMonitorTest.OutageTimesOutOnlyWithAChangedInterfaceAndNoMediaLink`, `LastRelayWaitsForNoPeerThatHasJustDied`.
