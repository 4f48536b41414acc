# A paused active sent old frames when it resumed

**Found by** the promise audit.

**Symptom.** Without a guard, which is the default, a resumed active delivered a deleted call's audio to the call that had reused its port, in 34 of 211 pauses.

**Cause.** A worker checked the lease before it sent a batch. A pause after the check, or frames in the transmit ring, escaped it.

**Fix.** [The kernel checks the lease](../kernel-lease.md) for each frame as it leaves.

**Cost.** See that file. Frames that are delayed after the check, in a NIC or a switch, still need the guard.

**Tests.** `XdpPortTest.ChecksTheLeaseTheEpochAndTheExpiryTimeInTheKernel`, `test_paused_active_delivers_nothing_to_reused_ports`.
