# A power loss of all voters lost acknowledged changes

**Found by** the design itself, which listed it as an exception. Independent testers of the core and of the client record showed it on real processes.

**Symptom.** With ext4 on loop devices that were shut down without a flush, 5 of 5 runs lost 11 to 30 acknowledged setups, updates and teardowns among about 2,000 calls.
A `block DTMF` that was acknowledged just before let the digits pass again. Without its excuse, the simulation's `power_loss` episode failed 58 of 300 seeds.

**Cause.** A voter confirmed what was in its tmpfs, and synced its disk copy every 100 ms. Only a group of one voter waited for the sync.

**Fix.** A response waits until a quorum has synced its entry. [sync-before-acknowledgment.md](../sync-before-acknowledgment.md) has the design and the cost.
`engine_refused` bypassed the wait of a single voter, so a power loss could keep a refused change. It now waits like any other response.

The checkers lost their excuses: the simulation's for changes and anchors while the disks of a quorum are intact, the audit's for the last 150 ms, and the lab's for a leg that waits for its source.

**Tests.** `SyncTest`, `JournalTest.JointViewLastsUntilAQuorumOfTheNewVotersHasSynced`, `JournalTest.UnlistedVoterIsAwaitedOnlyWithoutAQuorumOfIntactDiskCopies`,
`test_calls_return_from_disk_after_every_host_has_lost_power`, and the episode `power_loss`.
