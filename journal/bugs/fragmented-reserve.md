# The reserve counted capacity into which no call fitted

**Found by** an independent test of the engines, with calls of cost 8 on three engines of 300.

**Symptom.** 75 calls were admitted. Two engines hold 74, so one stayed silent after a crash.

**Cause.** Admission compared sums of cost units.

**Fix.** `compute_reserve` adds a bound on the remainders that a re-pin cannot use, from each engine's load by cost.

**Cost.** With mixed costs, a pool may refuse up to one costly call per engine earlier than it must. Nothing changes if all costs are 1.

**Test.** `FragmentationTest.ReserveHoldsWholeCalls`. `AdmissionStopsExactlyAtTheReserveAndAtTheQuotas` expected 1,505 calls where the survivors hold 1,504, and now expects that.
