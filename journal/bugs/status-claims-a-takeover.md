# The status said that the group survives its active, and it did not

**Found by** independent testers of the operator's tools and of the core.

**Symptom.** `survives.active`, the metrics, `ctl wait` and the standbys' `/healthz` were positive, and the active's crash then silenced every call. The triggers were hung or failed disks on two of five voters, a firewall that admitted only the active to the witnesses, and a standby with an outdated file. With both witnesses stopped, only `/healthz` was wrong. A witness's failed disk raised no alert.

**Cause.** The status counted the voters that the reporting relay reaches. A disk counted as failed only after a vote had been written, and a steady group writes none.

**Fix.** The status is computed for each successor, from the voters that it reports as connected. Each voter reports an error or an overdue sync of its journal's disk copy, and is then `disk_failed`, which PomonaVoterDown covers. `/healthz` and `ctl wait` use the same result. Elections ignore the disk copy, because a vote needs no free space.

**Cost.** With full disks on a majority, the status denies a takeover that may succeed. A relay of release 0.3.0 does not report its TCP links or its disk, so the status assumes that they work until it is upgraded.

**Tests.** `StatusTest`.
