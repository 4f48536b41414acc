# After a recovery on one relay, the runbook's next step never ended

**Found by** an independent tester of the operator's tools.

**Symptom.** The runbook said to start the next host once the last is `voting`. The first host stayed `joining`, and `ctl wait --standbys 0` failed.

**Cause.** A group never goes from one voter to two if three are configured, because either failure would then stop it. The runbook's test had two survivors.

**Fix.** The rule stays, because admitting the voter would double the failures that stop the group. What the step needs is that the host has joined the recovered history, and its listed journal shows that. `ctl status` now has the column `LISTED`, the runbook names it, and `ctl wait` accepts a listed second voter while the others are unreachable.

**Test.** `CtlStatus.SecondVoterOfARecoveredGroupIsReadyOnceItHasTheLog`.
