# A restart during a change of the voters left the removed relay active

**Found by** an independent tester of the core, with random faults.

**Symptom.** One relay was being replaced. The active restarted after its reload, and the removed relay took over. It had no engines and never got a standby, so setups failed and the change never completed.

**Cause.** The link to a removed voter existed only in memory. After its restart, the remaining relay refused a voter that its own view named.

**Fix.** A relay's vote has the addresses of the view's voters, and the control thread dials those of the assignment instead of those of the file. The removed relay then gets a standby, and [hands over](removed-active-stays-active.md).

**Cost.** About 25 bytes per voter in the vote file. Earlier releases ignore the field.

**Tests.** `ReplacementTest`.
