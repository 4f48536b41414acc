# Two overlapping refusals leave a live call detached

**Found by.** An independent tester of the core.

**Symptom.** A refused `PATCH` of a call overlapped a refused `PUT` for that call's endpoint. The call stayed detached and silent in 22 of 36 tries.

**Cause.** The revert of the setup returns the endpoint only if its earlier holder still has the version that the undo record names. The holder's own
tentative update had changed that version. The test for the fix showed that the opposite order fails too.

**Fix.** A request waits for the decision if it would take an endpoint from a call with a tentative update, or if it changes a call from which a
tentative change has taken one.

**Cost.** Such a request waits some milliseconds, and at most 5 s.

**Tests.** `OverlappingRefusalTest` in `tests/control/refusal_test.cpp`.
