# New calls got the virtual ports of calls that the table had lost

**Found by** an independent test with an SBC that uses one port for all calls, and by the simulation's episode `chaotic_restart`.

**Symptom.** After an empty start, a new call's callee heard a lost call's audio. After a merge without one engine, a new call took the port
of that engine's call, which then could not be restored.

**Cause.** The allocator knows only the table. After a merge it guesses which ports the missing calls have, and two merges made the same guess.

**Fix.** Workers report packets for free slots. `OrphanStreams` skips such a slot for a call that would accept the stream, and for every call
while an engine is missing. If only the relays restart, the engines restore the ports and tombstones.

**Cost.** After an incomplete merge, setups wait 130 ms. The active uses up to 8 bytes per slot, and each worker one. The log has a new command.
A call that sends nothing is not seen, and tombstones do not survive the loss of all relays and engines.

**Tests.** `EndpointReuseTest.SharingLegGetsNoSlotThatItsSbcStillSendsTo` and `NewCallGetsNoSlotOfAMissingEnginesCall`.
