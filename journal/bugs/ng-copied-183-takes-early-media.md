# A copy of an earlier fork's 183 silenced the current early media

**Found by** an independent test of the fixes to the ng protocol.

**Symptom.** Two forks sent a 183, and the network duplicated the first. The caller heard no early media until the 200.

**Cause.** A fork that repeats its SDP in a new 1xx must be connected again, and a retransmission yields the same ng command.

**Failed attempt.** The example proxy kept a hash of each 1xx with an answer for 32 s, and reported a copy with an ng flag, for which
the relay did not connect the fork again. An independent test of that change found silence without any fault: an unreliable 183 has no
RSeq, so a fork that sends it again after another fork has ended sends the same bytes. All 8 such calls had no early media. That is worse
than the effect of a duplicate, so the hash and the flag were removed, and the bug is open.

**Also open without flags.** A copy of a 183 after a 200 with another port has the same commands as a 200 that returns to the SDP of
the first of two 1xx. Comparing `o=` versions fixed the first and silenced the second. Only the media shows which port is alive, but a leg
has one source in the workers, the kernel program and the replicated rule, and the control plane cannot read dialog state. The same
change would be needed to accept media from a re-INVITE's new port before its answer. Release 0.1.0 behaves alike in both cases.
A second attempt looked for the SIP status in the command, but the module of Kamailio 5.6 has no key for it.

**Fixed later.** [Media now decides](../endpoint-candidates.md) in both cases. The tests are in `tests/ng/candidate_test.cpp`.
