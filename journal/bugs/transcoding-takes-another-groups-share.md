# One group's transcoded calls took the share of another, or ended their own group's quota

**Found by** an independent tester of fleets.

**Symptom.** 19 G.729 calls of one group lowered the other group's quota from 100 to 35 at a load of 50, and all 50 calls of a crashed engine stayed silent. While the other group was down, a group's own transcoded calls lowered its quota to 0, at a quarter of the capacity.

**Cause.** The engine converted its whole capacity by one ratio of cost to work, and then divided the result. A group that was down kept its quota in the old units.

**Fix.** The ledger counts work. Each group's offer is converted by its own sessions, and the media threads refuse work beyond the group's share. The capacity that the CPU load suggests is estimated in work too. If that capacity falls, a group without an active counts only with its new share or its load.

**Cost.** A transcoded call or update can no longer use the unused share of another group.

**Tests.** In `tests/native`, `CapacityTest.TranscodedCallsLeaveTheQuotaOfAnotherGroup`, `GroupKeepsItsShareWhileAnotherIsDown` and `TranscodedCallDoesNotFitBeyondTheShareOfItsGroup`.
