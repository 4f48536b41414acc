# Voters that were paused until the active's crash did not take over

**Found by** independent tests of fault sequences and of the runbook.

**Symptom.** Both standbys paused for over 1 s, and the active and a witness crashed before they resumed. All calls were silent until that relay restarted or an
operator recovered the group.

**Cause.** The active removes a voter that has been silent for 1 s, and only an active adds it again. One of the three remaining voters is less than half.

**Fix.** If three voters with a witness remain, a removed relay stays a challenger for 60 s. With witnesses, every challenger now needs a second voter, whether or not it
is a voter itself. So the three need no etcd while all of them answer. `model_challenge_with_witnesses` already checks this rule: its challenger is not in the set.

**Cost.** In those 60 s, losing one of the three together with etcd stops the group. With relays A, B and C and witnesses V and W, the survivors {A, V} and
{B, C, W, etcd} are disjoint, so only one side may continue. Pauses are short and hosts fail far apart, so the second side has the first minute. The minute ends with a
write to etcd, so an outage of etcd prolongs it. `AbsentStandbysTest.KnownIssue*` shows this cost.

**Still open.** A longer absence, and a group without witnesses. There the sides are {A} and {B, C, etcd}: a fix would make a lone active's audio depend on etcd
after every loss of its standbys.

**Tests.** `HandoverTest.StandbysThatWerePausedUntilACrashTakeOver`, `ReturningVoterTest`, `AbsentStandbysTest`.
`ThreeRelaysTest.KnownIssueStandbysThatWerePausedUntilACrashDoNotTakeOverWithoutWitnesses` is expected to fail.
