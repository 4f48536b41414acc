# A group that had run alone granted its prefix while the old home still did

**Found by** an independent tester of fleets and probes.

**Symptom.** A new group first ran with only its own entry. During the staggered reload it granted that prefix, and 10 of 10 new calls got the audio of the old home's stale calls.

**Cause.** A group opens its ranges while it is alone, and kept them open when members were added.

**Fix.** It closes them if it has never had a call. Otherwise it may be the established group, so it keeps taking its own calls, but grants nothing to others until the first synchronization.

**Limit.** Two groups that each have calls, and each list one prefix as their own, can send to one port until they are synchronized. Each looks to itself like the established one.

**Test.** `NewGroupTest.GroupThatHasRunAloneGrantsNothingWhileTheOldHomeDoes`.
