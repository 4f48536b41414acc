# Rebooted relays wait for `ctl recover` if an unrelated backup omits them (open)

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** seed 6148 of `RandomFaults.LoseNoAcknowledgedEntryWhenAnUnrelatedBackupIsRestored`.

**Symptom.** etcd was restored from the backup of another installation, and all voters lost their state before the active had overwritten it. The relays logged
`waiting_for_voters is_member=false` until an operator acted.

**Cause.** That seed's backup lists no relay. A relay that the record omits [starts no ballot](removed-relay-takes-over.md). With a backup that lists them, the relays start by themselves.

**Why it is not fixed.** Without their state, the relays see exactly what removed relays see when they are booted again: a record of other relays, which they have no address for.
Replacing it after a veto period, as for a record with other virtual endpoints, would start a second active on the same virtual IPs whenever the real group has lost etcd.

**Tests.** `UnrelatedBackupTest`: `KnownIssueRebootedRelaysThatItOmitsNeedARecovery`, `RebootedRelaysThatItListsStart`.
