# One late answer from etcd made `ctl recover` fail

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** a run of `test_ctl_recovers_a_group_that_has_lost_most_voters` on shared cores.

**Symptom.** `pomona ctl recover --yes` got "409: etcd has not answered" while etcd was running.

**Cause.** The relay reads etcd every 100 ms, and refused the command unless the last answer was at most 150 ms old. One read that took
50 ms was enough.

**Fix.** The command is refused only after 1 s without an answer. Its safety never depended on this check: it writes a challenge to etcd,
waits, and fails if etcd does not confirm a write within 3 s.

**Cost.** In the first second of an etcd outage, the error comes after 3 s instead of at once.

**Test.** `GroupTest.RecoveryIsRefusedForAStoreOutageButNotForOneLateAnswer`.
