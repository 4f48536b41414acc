# Frequent takeovers kept a silent stream's window growing

**Found by** a unit test of takeovers without position reports.

**Symptom.** After 70 s of silence with a takeover every 500 ms, the sequence number stepped by over 3,000.

**Cause.** Without a position report, a new active stopped a silent stream's window only at its second sweep. One that lasted under 2 s might never get there.

**Fix.** The first sweep stops it.

**Cost.** After a takeover without reports, a stream that is swept before its first packet commits one or two more checkpoints.

**Test.** `PositionTest.SilenceIsCommittedByAnActiveThatChecksItOnlyOnce`.
