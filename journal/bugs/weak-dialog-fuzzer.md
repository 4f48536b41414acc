# The dialog fuzzer accepted ignored answers

**Found by** a review of the changed tests.

**Symptom and cause.** When losing forks stopped connecting, the fuzzer's rule that an answer connects its sender was removed
instead of narrowed. A relay that ignored answers would have passed.

**Fix.** `ng_dialog_fuzzer` has that rule again. It exempts an answer whose offer is gone or may be a retransmission, whose fork
may have lost, or whose sender equal tags leave open.

**Test.** With a relay that was patched to ignore a second fork's answer, 65 of 808 random inputs failed.
