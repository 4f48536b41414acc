# Unusual re-offers left a call silent

**Found by** an independent test of the ng protocol and the example proxy.

**Symptom.** See the table.

**Cause.** Each flow broke an assumption of the dialog matching.

**Fix.**

| Flow | Before | Now |
|---|---|---|
| Re-INVITE to a foreign address | Only its answer was refused, which ends the call | The offer is checked as its leg would be |
| Resume from `0.0.0.0` after another call used the port | Stayed detached | Takes the port; any re-INVITE takes a free one |
| 200 with a new port after an early UPDATE | Taken for a repeat | Applied, if its SDP is new and not of a lower version |
| Re-offer without `to-tag` | Became a fork that was never answered | Moves to the dialog that its answer names |
| Both sides have one tag | The legs were swapped | Told apart by via-branch, endpoint and `o=` |

**Fixed later.** Media from a re-offer's new port was dropped until the answer, because a leg had one source. It is now [a candidate](../endpoint-candidates.md).

**Cost.** None.

**Tests.** `tests/ng/reoffer_test.cpp`.
