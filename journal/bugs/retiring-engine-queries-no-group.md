# An engine that finishes a group's calls queries no other group

**Closed** by [fixed shares](../engine-shares.md): an engine connects to every group that it lists.

**Found by** the simulation: seed 1929 of `chaotic_restart`, with four groups, did not settle.

**Symptom.** An engine restarted while all relays of one of its groups did. That group's merge lacked it, and went on waiting for its
report, so it refused reads of unknown calls. The wait ends after 5 minutes.

**Cause.** A group learns of the restart when the engine queries it. An engine has one connection beyond the groups that it serves,
and a group that it has stopped serving keeps that one until its last call ends. It needs more groups than `max_served_groups`.

**Not fixed.** A further connection for queries would exceed the documented limit of four groups per engine, which the pool test checks.
Moving the remaining calls would split their recordings.

**Test.** `KnownIssueEngineThatFinishesAGroupsCallsQueriesNoOtherGroup`.
