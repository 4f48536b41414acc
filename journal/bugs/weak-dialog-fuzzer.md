# The dialog fuzzer accepted ignored answers

**Found by** a review of the changed tests.

**Symptom and cause.** When losing forks stopped connecting, the fuzzer's rule that an answer connects its sender was removed
instead of narrowed. A relay that ignored answers would have passed.

**Fix.** `ng_dialog_fuzzer` has that rule again. It exempts an answer whose offer is gone or may be a retransmission, whose fork
may have lost, or whose sender equal tags leave open.

**Test.** With a relay that was patched to ignore a second fork's answer, 65 of 808 random inputs failed.

**Narrower exemptions.** An answer without a current offer could still leave any ports after a `delete` or a final `query`, and could always be
ignored. It must now restore a port that its own dialog has signaled, and only the dialog of such a `query` is exempt. As in the release, it must
also connect its dialog if it may be a 2xx without flags. 240,000 random inputs pass. With a relay that was patched to ignore such answers, 5 of
10,000 fail, and none did before.
