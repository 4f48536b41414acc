# Voters that were paused until the active's crash do not take over (open)

**Found by** independent tests of fault sequences and of the runbook.

| Symptom | Cause | Test in `HandoverTest` |
|---|---|---|
| Both standbys pause for over 1 s, and the active and a witness crash before they resume. All calls are silent until that relay restarts or an operator recovers the group | The active removes a voter that has been silent for 1 s, and only an active adds it again | `KnownIssueStandbysThatWerePausedUntilACrashDoNotTakeOver` |
| A standby that is the last voter reports the role `standby`, and its `/healthz` succeeds | The role and the health of a listed standby ignore the quorum | `KnownIssueStandbyThatIsTheLastVoterReportsThatItIsHealthy` |

No fix has been tried.
