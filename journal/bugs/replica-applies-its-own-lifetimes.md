# A deleted call returned after the tombstone lifetime was raised

**Found by** an independent tester of the core. The lifetime went from 2 to 120 s by a rolling restart. A later active took its snapshot from a witness, and a repeated `PUT` revived a call
14 s after its `DELETE`.

**Cause.** `add_tombstone` and `erase_rule` have no deadline, so each replica added its own `tombstone_lifetime_s` and `port_quarantine_s`. A witness keeps the first values that it hears.

**Fix.** Each log entry carries the active's two values. That costs 4 bytes per entry, where a deadline per command would cost 5 per command. Release 0.3.0 ignores the fields, so they need no feature level.

**Test.** `RuleTable.EntryHasTheLifetimesOfItsActive`.
