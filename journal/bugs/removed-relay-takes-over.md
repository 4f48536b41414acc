# A removed relay became the active

**Found by** an independent test of the operator's tools.

**Symptom.** A relay was removed as documented, and its host later started it again. When the other two paused for 100 ms, it took over with no
calls and no engines, and kept the role.

**Cause.** Witnesses answer any relay that has the secret, and two of them were enough to change the voters.

**Fix.** The record lists the relays of the active's configuration. A relay that neither the record nor the latest view lists starts no ballot and
changes no voters, except through `ctl recover`.

**Cost.** Up to 12 bytes in the record.

**Test.** `MismatchTest.RemovedRelayDoesNotTakeOver`.
