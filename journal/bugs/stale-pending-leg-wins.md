# A returning group's stale calls took the ports of live calls

**Found by** an independent tester of the core.

**Symptom.** A group that had been declared gone returned while another group's legs were pending too. Up to all of those live calls stayed silent, although they had the higher `request_order`.

**Cause.** A pending leg claimed without its order, so the quicker one won. A call with an order never takes an endpoint back by its media.

**Fix.** A pending leg's claim has its call's order, and revokes a holder whose order is lower. A relay of release 0.3.0 ignores that order, and keeps its leg as before.

**Not fixed.** A group still voids its claims when it learns of a declaration that precedes its last start, which interrupts its calls. Raising its own generation at each start from disk was rejected:
it would then ignore a declaration under which another group has served its prefixes.

**Test.** `NodeTest.PendingLegWithTheHigherRequestOrderGetsTheEndpointInEitherOrder`.
