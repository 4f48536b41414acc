# A standby that restarted during an SBC's outage got the role

**Found by** an independent tester of fleets and probes.

**Symptom.** One of two SBCs was cut off from all relays, and a standby restarted. The active handed over to it, and it [reaped](calls-reaped-without-evidence.md) that SBC's calls.

**Cause.** The active's score was 0.75 × (1 − f) for its silent legs. A standby that the SBC had never answered got 1 − f, and so always won.

**Fix.** While the active has silent legs, a standby that has probed fewer legs gets the same factor of 0.75.

**Tests.** `HandoverTest.StandbyThatTheSilentSbcHasNeverAnsweredGetsNoHandover` and `RelayThatStartsDuringAnOutageOfTheSbcReapsNoCall`.
