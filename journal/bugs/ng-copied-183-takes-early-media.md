# A copy of an earlier fork's 183 silenced the current early media

**Found by** an independent test of the fixes to the ng protocol.

**Symptom.** Two forks sent a 183, and the network duplicated the first. The caller heard no early media until the 200.

**Cause.** A fork that repeats its SDP in a new 1xx must be connected again, and a retransmission yields the same ng command.

**Fix.** The example proxy keeps a hash of each 1xx with an answer for 32 s, and sends the flag `retransmission` for a copy. The relay
rewrites that SDP, and connects its fork only if it never got the original. Dropping the copy would fail a reliable 1xx whose original was lost.

**Still open without flags.** A copy of a 183 after a 200 with another port has the same commands as a 200 that returns to the SDP of
the first of two 1xx. Comparing `o=` versions fixed the first and silenced the second. Only the media shows which port is alive, but a leg
has one source in the workers, the kernel program and the replicated rule, and the control plane cannot read dialog state. The same
change would be needed to accept media from a re-INVITE's new port before its answer. Release 0.1.0 behaves alike in both cases.

**Tests.** `test_copy_of_an_earlier_forks_response_keeps_the_early_media`,
`LateMessage.RetransmittedProvisionalResponseConnectsItsForkOnlyIfTheOriginalDidNot`.
