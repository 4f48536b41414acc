# A changed 200 was ignored, and two SDPs got one version

**Found by** an independent tester of the clients.

**Symptom.** A 200 that named another codec than the UPDATE before it left the callee with the earlier codec. A new port in the 200 was ignored if a 180 had repeated a late offer that a PRACK had answered. After a 200 that repeated the SDP of an UPDATE, the next offer had the same `o=` version as that 200.

**Cause.** Only a new port or direction counted as a revision. The 180 counted as a new offer, which no ACK answered. A repeated SDP that was forwarded with other content got a higher version, which was not stored.

**Fix.** An answer that lacks the leg's codec is a revision. After a PRACK's answer, the 2xx revises the offer whatever came between. The version of a repetition is stored apart, so that its copies get the same one and the next SDP a higher one.

**Tests.** `RenegotiationTest.FinalResponseChangesTheCodecAfterAnUpdate`, `FinalResponseChangesThePortOfARepeatedLateOffer` and `TwoDifferentSdpsGetDifferentVersions`.
