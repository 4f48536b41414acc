# Losing two of the guide's hosts stopped all audio

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** the test of the deployment guide. With two hosts cut off for 0.9 s, audio came back after 200 ms, and stopped again
300 ms after the cut, until the hosts returned: a gap of 594 to 637 ms.

**Cause.** A majority that misses two voters must read etcd every 300 ms, because the missing pair could be challenging it. The guide ran
etcd on the three hosts only, so the same failure ended etcd's quorum. Its claim that any two of the five machines may fail was false.

**Wrong guess.** That the switch had not learned the virtual MAC's new port. Printing the start and end of each gap showed two gaps, and that
the second began for all calls exactly one maximum lease after the cut.

**Fix.** The guide runs an etcd member on each witness too, so etcd tolerates the same failures as the voters.

**Rejected.** Requiring a witness as a challenger's second voter would also free one relay and two witnesses from etcd. But two relays
could then no longer continue after the active and both witnesses had failed.

**Cost.** A witness machine needs a certificate and a disk that syncs quickly.

**Test.** `test_deployment.py::test_guide_leads_to_a_call_that_survives_a_failover`, unchanged.
