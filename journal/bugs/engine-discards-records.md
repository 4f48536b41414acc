# A running engine discarded the only copy of calls

**Found by** an independent check of clients' records under faults.

**Symptom.** After 7 s without relays, calls that had only a backup were lost, deleted calls returned, and receive-only calls stayed silent.
A restart of rtpengine during such an outage lost its calls, although the agent kept running.

**Cause.** Ending a membership drops its records. An engine ended one after 5 s without sessions and without an active, and whenever it lost its sessions.

**Fix.** An engine never leaves its only group, and leaves one of several after 5 minutes if it holds records. After losing its sessions,
it stops answering probes, and takes the new incarnation after the next message of an active that has reconciled the records.

**Failed attempts.** Deferring the new incarnation only while no active was connected missed the 1.3 s after a silent failure.
Waiting 5 minutes also without records would withhold an absent group's quota from the others, which a test forbids. So an idle
engine of several groups can still make a merge incomplete.

**Cost.** An idle engine with records keeps an absent group's quota for 5 minutes instead of 5 s. A restarted rtpengine rejoins up to 150 ms later.
A group without calls now also refuses setups for 32 s if an engine was stopped during an outage of the relays.

**Tests.** `ControlPlaneTest`: `IdleEngineKeepsItsOnlyMembershipDuringAnOutageOfTheRelays`, `EngineOfManyGroupsKeepsItsBackupsDuringAnOutageOfTheRelays`,
`RenewalWithoutAnActiveKeepsTheRecordsUntilOneHasMergedThem`.
