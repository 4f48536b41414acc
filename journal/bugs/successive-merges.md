# Successive merges lost calls, revived them or never settled

**Found by** about 2,000 seeds of the simulation's `chaotic_restart` episode.

| Cause | Fix | Test in `MergeTest` |
|---|---|---|
| A merge without copies left a roster that named no engine. The next merge took it for the newest, and ignored the engines' records | The roster gains the engines of the copies that its own merge missed | `SecondMergeAdoptsTheEnginesThatAMergeWithoutCopiesMissed` |
| A relay whose table came from the active ignored its request for a copy, so the wait for a restarted engine went on | It answers with an empty copy | `StandbyAnswersACopyRequestOfItsOwnEpochWithAnEmptyCopy` |
| A duplicate re-offer of a deleted emergency call counted as a new emergency setup | It is refused if the identifier was deleted during the wait | `DuplicateReofferDoesNotReviveAnEmergencyCallOfAMissingEngine` |

**Cost.** None measured.
