# A record counted 257 takeovers after one `ctl recover`

**Found by** an independent tester of the operator's tools.

**Symptom.** `takeover_count` was 257 after a recovery, and 2 after a restart of all relays.

**Cause.** It was a difference of epochs. A founding skips 256, and an election may end without an active that serves.

**Fix.** The table remembers the latest 256 epochs in which an active has served, from the `set_revision` with which each starts, and the record subtracts the others. A snapshot repeats those commands, which release 0.3.0 also accepts.
A counter in each rule would have needed a new field and a feature level.

**Cost.** Up to 3 KiB in a snapshot. Epochs before a snapshot of release 0.3.0 count as before.

**Test.** `EndedCallTest.EpochWithoutAnActiveIsNoTakeover`.
