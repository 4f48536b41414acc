# A group that was removed and added again granted endpoints that others held

**Found by** an independent tester of fleets and probes.

**Symptom.** Both groups reported `synchronized`, and 10 of 10 new calls got the audio of stale calls that the other group had taken meanwhile.

**Cause.** The returning group's journal had the same `FleetState` as before, so it saw no change and never asked for the claims of its absence.

**Fix.** The others keep a removed group as a former member, with an odd generation, as after `declare-gone`. They answer its first datagram with that, even before it is added again, and it voids its claims.
A new generation for every added group was rejected: it would mute the calls of a running group that merely joins a fleet.

**Cost.** One entry in `FleetState` for each group that was ever removed. A relay of release 0.3.0 drops the entries while it is the active.

**Test.** `RemovedGroupTest`.
