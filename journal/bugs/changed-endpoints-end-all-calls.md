# A smaller `address_count` ended all calls

**Found by** an independent tester of the operator's tools. After a restart with 8 addresses instead of 16, all calls were gone, and restoring the value did
not bring them back. Any other change of `[virtual_endpoints]` did the same, a typing error included.

**Cause.** A journal for other endpoints counted as damaged, and the next sync overwrote it. So did a disk copy whose read failed, which a review found.

**Fix.** Before the load, `check_journal` reads the header. If the endpoints differ, it replays the file with the header's values, and refuses to start while
that has calls. It also refuses if the only file cannot be read. A witness votes, but keeps its files and is not listed.

**Cost.** A voter that was down during an intended change needs its two files deleted. The error says so.

**Tests.** `JournalSample.OnlyEndpointsThatKeepItsCallsAreAccepted`, `JournalFilesTest.DiskCopyThatOpensButCannotBeReadIsNotTakenForLost`, and
`test_change_of_first_port_is_refused_until_the_calls_have_ended`, which replaces a test that expected the calls to end.
