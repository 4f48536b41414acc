# A call was reaped while one of its legs was sending

**Found by** a code review, and reproduced by an independent test with 100 bridges.

**Symptom.** One leg had been silent for longer than the idle timeout, and resumed just before the other leg's timeout. The call was reaped.

**Cause.** `CallService` trusted a leg's idle report for several seconds, although the leg could resume in that time.

**Fix.** A report states when the leg's timeout expired and when it was checked. A call is reaped only if those intervals overlap for all its legs. It has no cost.

**Test.** `IdleTimeout.CallIsReapedOnlyIfAllLegsWereIdleAtOneInstant`.
