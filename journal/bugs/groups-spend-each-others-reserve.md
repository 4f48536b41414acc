# Groups on one pool took each other's reserve

**Found by** an independent test of the operator's procedures, with two groups on three engines.

**Symptom.** The groups admitted 660 calls where 600 could survive a crash, and 61 stayed silent after one. In another run, calls stayed
unpinned while the other group held unused quota.

**Cause.** When the groups required more than an engine's capacity, `divide_capacity` scaled all requirements by one factor. A waiting
setup, a reserve and a call without an engine had the same weight.

**Fix.** `Demand` states the waiting load separately. The engine serves admitted calls, then reserves, then waiting setups. It rounds up, so
a small quota can grow, and the tolerance for outdated offers no longer applies to a group that is short.

**Cost.** A new group gets no calls from a pool that is full. Each group keeps one unit per engine, which can still come out of another's reserve.

**Tests.** `ContendedPoolTest.NewCallsDoNotTakeAnotherGroupsReserve`, `QuotaPolicy.AdmittedCallsPrecedeAnotherGroupsReserve`.
