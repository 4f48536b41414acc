# An answered call stays silent after the holder of its port has ended

**Found by** an independent test of the example proxy. Release 0.1.0 has the bug too.

**Symptom.** A B2BUA rang two phones with two Call-IDs and the same SDP. The first answered, and the second was canceled. The caller's leg stayed detached until a re-INVITE.

**Cause.** The second offer took the port. A 2xx takes the caller's port only if it is free, and nothing tries again when the holder ends.

**Designs that were examined, not built.** If the 2xx always took the port, one lost CANCEL would send its audio to a newer call. Reattaching at the holder's end is safe only if the leg then waits for
its first packet, and needs a replicated index of detached legs by endpoint. A proxy that sets `shares-endpoint` avoids the case.

**Fixed later.** [Media now decides](../endpoint-candidates.md), and needs no index.

**Test.** `Candidate.AnsweredCallIsReattachedAfterTheHolderOfItsPortEnds`.
