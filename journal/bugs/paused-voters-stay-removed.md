# Voters that were paused until the active's crash do not take over (open)

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** independent tests of fault sequences and of the runbook.

**Symptom.** Both standbys pause for over 1 s, and the active and a witness crash before they resume. All calls are silent until that relay restarts or an
operator recovers the group.

**Cause.** The active removes a voter that has been silent for 1 s, and only an active adds it again. One of the three remaining voters is less than half.

**Failed attempt.** If three voters remained, a removed relay stayed a challenger for 60 s, with any of the three as its second voter. That fixed the case. But two of the three
then needed etcd. In the deployment guide's layout each host has an etcd member, so the third host's crash also ends etcd's quorum. An independent test crashed three hosts 10 s
apart: all 16 streams stayed silent, against a gap of 23 ms without the change. That is the likelier sequence, and `ctl recover` needs etcd, so the change was undone.

**No rule survives both.** Take relays A, B and C and witnesses V and W. B and C fall silent; later the network splits into {A, V} and {B, C, W, etcd}. The first side sees exactly the
three crashes, and the second sees exactly this bug. If both continued, there would be two actives. Without witnesses the sides are {A} and {B, C, etcd}.

**Tests.** `HandoverTest.KnownIssueStandbysThatWerePausedUntilACrashDoNotTakeOver` is expected to fail. `GroupTest.ThirdHostCanFailTogetherWithTheStore` guards the other side.
