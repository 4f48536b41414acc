# A record with totals near 0 had no `measured_since`

**Found by** an independent tester of the record of clients' requests.

**Symptom.** A call of 8 s that ended just after all relays had restarted had 0 received packets, and nothing said that they were partial.

**Cause.** The field came from the start of the measurement, which is 0 until the leg's first sweep, and on a standby until the next copy of its quality.

**Fix.** A measurement without a start counts from the call's end. The active also copies a leg's quality as soon as its measurement starts.

**Remains.** A call whose first 5 s contain the restart has no such field.

**Test.** `RecordJson.CallThatEndsJustAfterARestartOfAllRelaysIsMeasuredSinceItsEnd`.
