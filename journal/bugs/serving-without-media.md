# A relay reports `serving` although none of its packets arrives (open)

**Found by** an independent test of the operator's tools.

**Symptom.** An active without a working media link reported `serving` while every call was silent.

**Cause.** `serving` requires only the active role and a recent lease, and the control network alone renews the lease.

**Not fixed.** No fix has been tried.

**Test.** `HandoverTest.KnownIssueActiveReportsServingAlthoughNoPacketArrives` is expected to fail.
