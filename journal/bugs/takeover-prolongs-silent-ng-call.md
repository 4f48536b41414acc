# After a takeover, a silent ng call counted as ringing

**Found by** the audit, with `--incidents relay_kill`.

**Symptom.** An ng call without flags had carried audio and then lost its teardown. After a takeover it held its capacity for four idle timeouts instead of one.

**Cause.** Such a call gets the longer timeout until its first RTP packet. Only the active's own packet counts showed that packet, and they are not replicated.

**Fix.** A committed mapping counts too: a bridge has one only after a party has sent. It has no cost.

**Test.** `ForwardingTest.ReportsThatAnIdleLegWithAMappingHasHadMedia`.
