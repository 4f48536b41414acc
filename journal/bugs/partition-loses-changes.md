# One partition lost acknowledged changes, and stepped sequence numbers back

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent check of clients' records under faults. A partition of 1.5 s put one relay and both witnesses on one side,
and two relays and etcd's majority on the other. In 11 of 15 partitions, acknowledged setups, updates or deletes were lost. When the single
relay had been a standby, sequence numbers stepped back by 2 to 9 in 6 of 6.

**Cause.** The single relay has a majority of the voters, and keeps its lease for 300 ms without etcd. It evicted the others, re-pinned their
engines' calls, and acknowledged changes that were only on its host. The others then replaced the voters by a challenge, and merged without them.

**Fix.** After a takeover or an eviction, the active commits nothing until it knows that no challenge had begun by then. That is the
condition on which its lease is extended, so the wait ends within 300 ms either way. The epoch's first entry is exempt, so forwarding does not wait.

**Rejected.** Delaying only responses would leave the re-pins, which cause the steps. Delaying only the eviction of the last standby would
miss a standby that takes over, and a group without witnesses whose etcd is on the minority's side.

**Cost.** Commits wait for one round of heartbeats. If a group loses two voters, or a relay while it has no witnesses, they wait for one
read of etcd, and so for its election if its leader has failed too.

**Test.** `LosingMajorityTest.ForwardsButCommitsNothing`. Without the fix, 138 to 150 entries are acknowledged on the losing side.
