# A full etcd stopped audio and was not reported

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the core, and the remaining case by reading.

**Symptom.** Under a NOSPACE alarm, `ctl wait` said ready, and a switchover silenced every call. With [voters](../voters.md) the switchover worked, but a relay that
was left with two witnesses lost its lease after 1.3 s.

**Cause.** A refused write counted as a lost one, and was repeated in place of the reads that this relay's lease needs.

**Fix.** The client learns of the alarm from a refusal or from etcd's status. The relay then only reads, and reports `arbiter_reachable: false`.

**Cost.** Writes resume up to 2 s after the alarm is cleared.

**Tests.** `GroupTest.LastRelayKeepsItsLeaseOnAFullStoreAndReportsIt`, `AnySizeTest.SwitchoverNeedsNoWriteToTheStore`,
`test_full_etcd_is_reported_until_its_alarm_is_cleared`.
