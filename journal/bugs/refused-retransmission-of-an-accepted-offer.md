# An ng offer is refused on its retransmission, while the original creates the call

**Found by.** An independent tester of the system's limits.

**Symptom.** With 2,048 commands in progress, about 5,000 of 9,000 refused offers existed as calls.

**Cause.** The front end applied its limit before it looked for the original. The same held for an original that had completed, and whose reply was lost.

**Fix.** It looks for the original first. Between 2,048 and 3,072 commands it also reads the call, and refuses only an offer that would create one.

**Left.** Beyond 3,072 commands the reads themselves are late, so an offer is refused without one. If the original had completed and its reply was lost, that call stays until it is reaped.

**Tests.** `FullFrontEnd` in `tests/ng/front_end_test.cpp`.
