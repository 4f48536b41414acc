# A change of the voters dropped the standbys before their replacements ran

**Found by** an independent tester of the operator's tools.

**Symptom.** The active's host applied a file that replaced both standbys. The group shrank to the active and two witnesses at once, and the active's crash stopped it, although both standbys were running.

**Cause.** `select_voters` removed every voter that the file omitted, and skipped each new one that could not be admitted yet. The follower set evicted an omitted standby at the reload.

**Fix.** An omitted voter that answers remains a voter, a listed journal and a standby until the files agree and every added voter is listed. The ids then change in one joint view.

With that fix alone, `ctl wait --voters N --max-voters N` would have passed on the old voters, and the runbook's next step would have stopped them. So the status marks a voter that a file omits, and `--max-voters` waits until there is none.

**Cost.** A removal waits while the file also names a voter that has never joined and does not run. Commits wait for the old and the new voters during the change.

**Tests.** `VoterChangeTest.RemovedStandbyStaysUntilItsReplacementHasTheLog`, `CtlStatus.ReplacementIsNotCompleteWhileTheRemovedVoterVotes`.
