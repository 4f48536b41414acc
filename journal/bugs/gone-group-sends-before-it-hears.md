# A group that was declared gone sent to reused ports

**Found by** a review of the exceptions in the guarantees.

**Symptom.** Its relays restarted with their runtime journals, and sent until another group's first datagram arrived. That took one round trip, or as long as the other groups were unreachable.

**Cause.** A group that had heard of no declaration assumed that there was none.

**Fix.** A declaration needs a silence of the claim timeout. So after an outage that long, the new active marks all legs as unconfirmed before it forwards. A leg resumes with its SBC's next packet, which proves that its port has not been reused.
The active resumes the rest once every other group has answered. One answer would not do: two groups that were declared gone together know nothing of it.

**Options.** Voiding the claims would make every recovery depend on the other groups. A gate in the data plane would save the marks, but a successor would not know of it.

**Wrong guess.** The first version kept the list of marked legs in the active alone. A tester showed that a takeover then left the silent legs muted for good, so each leg's mark now has its reason, and every active of a fleet looks for such legs.

**Cost.** In a fleet, such a recovery logs one more command per leg. A leg whose SBC sends nothing stays silent while another group is down.

**Test.** `FleetTest.GroupThatMayHaveBeenDeclaredGoneWaitsForItsSbcOrForAllGroups` and `SilentLegThatWaitsForAnotherGroupResumesAfterATakeover`.
