# Deleting the merge and the engines' store

## The problem

At be5dbd4 a relay that won an epoch without having been a standby rebuilt the table from what the engines and the other relays held
([recovery.md](recovery.md), [missing-copies.md](missing-copies.md)). It could not know whether those fragments were complete. Fifteen known issues
followed from that, and each fix had added a marker, a timer or a refusal. The journals make completeness a recorded fact, so the control thread needs
none of it. `src/control` and `src/failover` fell from 13,053 lines at be5dbd4 to 10,235, with the configured voters and the journals. This entry is about what had to stay.

## What replaced each part

| Part of the merge | Now |
|---|---|
| Records, backups, tombstones and the roster on engines | Nothing. A `Session` has the call, its version and a key for the inventory |
| Anchors, teardowns and reads waited for receipts | They take effect at the commit. Only setups and updates wait for an engine, because it can refuse them |
| Nine kinds of marker tombstones | One. A teardown that overtakes its setup has nothing to do with recovery, so it stays, under the key that stored snapshots have |
| Refusals while an engine was missing, or none was up | None |
| Spare ports, and avoiding ports that receive packets | None. The allocator is in the log |
| Legs waited for a source packet after most merges, until a confirmation protocol released them | They wait only in the two cases below, and only a packet releases them |
| The group clock came from the engines | It comes from the journals. The control thread only keeps it from stepping behind the last entry |

## When legs wait

After a start from disk the table may lack acknowledged teardowns and the setups that reused their endpoints, so every leg waits. After an outage
longer than the idle timeout no change is lost, but the SBC may have ended calls without being heard. Only legs whose SBC is expected to send wait then,
because the others could never confirm themselves.

The length of an outage was a new question, since the engines used to measure it.

| Option | Result |
|---|---|
| The time since the previous active's last heartbeat | A restarted relay has never heard one |
| The time of the last log entry | Wrong for a group whose log is idle: an ordinary takeover would mute its silent legs |
| The same, and an active with calls appends an entry every second | Chosen. It costs one entry per second. An active of be5dbd4 appends none, so the rule needs feature level 1 |

The marks of all legs are one log entry, and the relay forwards only after its commit. Spreading them over rounds would need a replicated cursor,
or a takeover in the middle would leave the rest sending.

## The inventory

be5dbd4 compared the sum of a rule's two revisions. The first plan was to keep one revision and send it in the same field. But an engine of be5dbd4 returns
the old sum for a session that an old active gave it, and the sum of two revisions of epoch 1 is a valid revision of epoch 2. An update could then have been taken
for delivered. The inventory now compares the call's version, by which the engine already skips a repeated session. No sum equals a version, so the first new
active sends each old session once more, and the engine ignores it.

Versions are unique only within one history. After a start from disk, an update can get the version of a lost one, which the engine still runs and takes for the same.
An engine that has had no batch of the epoch cannot have a version that the epoch has made, so the first reconciliation ends such a session and starts it again.

## Sequence numbers that stepped back after an overload

At be5dbd4, three overloaded runs of three had 8, 28 and 67 sequence violations, each after a merge with engines missing, and two had packets at the wrong engine.
The overload had caused several handovers and left no standby. These runs of be5dbd4, with 200 calls on 4 engines and no overload, separate the conditions.
Each was run once.

| The relay that wins | Engine 1 during the merge | Result |
|---|---|---|
| Has missed 4 s, or 14 s, with source changes and a re-pin | Answers | No violation |
| The same | Silent | No step back, which had been the first guess: the window grows with the elapsed time. But 16 or 17 calls whose stale pin named their former engine had no audio until engine 1 returned |
| Has missed two recoveries, without source changes | Silent | No violation: a stream whose source continues keeps its offsets |
| Has missed two recoveries, with source changes | Answers | No violation |
| The same | Silent | **7 sequence violations.** Those listed are steps of -509 to -511, on calls of engine 1 |

So a step back needs a stale relay, anchors that it has missed and that each began above a window of 512, and a silent engine that alone has those anchors.
The overload supplied all three. It is the cause of [merge-resumes-from-an-older-anchor.md](bugs/merge-resumes-from-an-older-anchor.md). The last row is now
`scenarios/faults/stale_relay_with_silent_engine.toml`, shortened to 6 s: be5dbd4 had 2 violations in its one run, and the journals none in 12. The stale pins of the second row are the likely cause of the packets at the wrong engine, but none of these runs
produced that violation.

## Tests

Each known issue keeps its fault schedule, and asserts the promise.

| Known issue | Test |
|---|---|
| `AnchorThatOnlyANewActiveHasUsedIsLost` | `RecoveryTest.AnchorThatOnlyANewActiveHasUsedSurvives` |
| `SequenceStepsBackIfOnlyASilentEngineHasTheNewestAnchor` | `RecoveryTest.NewestAnchorSurvivesItsEngineAndAnActiveWithoutStandbys` |
| `MajorityOfTheEnginesThatMissedItsFailureIsTakenForCurrent` | `RecoveryTest.MajorityOfTheEnginesThatMissedItsFailureUndoesNoChange` |
| `SetupBeyondTheSpareSlotsTakesThePortOfAMissingEnginesSilentCall` | `RecoveryTest.NoSetupTakesThePortOfASilentEnginesSilentCall` |
| `LegsStillWaitIfTheMissingEngineHasRestarted` | `RecoveryTest.HeldLegResumesAlthoughAnEngineHasRestarted` |
| `TeardownGetsNotFoundWhileAMergeHasNoCopy` | `RecoveryTest.TeardownFindsItsCallWhileEveryEngineIsSilentOrNew` |
| `NewSetupIsRefusedAfterAMergeThatLacksAnEngine` | `RecoveryTest.SetupIsAdmittedWhileAnEngineIsSilent` |
| `CallOfALiveEngineIsRefusedAfterALongOutageWithADeadEngine` | `RecoveryTest.CallOfALiveEngineIsServedAfterAnOutageWithADeadEngine` |
| `SilentTwoWayLegOfALiveCallStaysMuteAfterALongOutage` | `RecoveryTest.SilentTwoWayLegResumesAfterAnOutageBelowTheIdleTimeout` |
| `UpdateWithoutAnEngineIsLostIfAllRelaysFail` | `EngineOutageTest.UpdateWithoutAnEngineSurvivesTheFailureOfAllRelays` |
| `DeadEngineIsNotReportedAfterAMerge` | `EngineStatusTest.DeadEngineIsReportedAfterAllRelaysRestart` |
| `DuplicateSetupIsAdmittedAfterAllNodesRestart` | `CandidateTest.DuplicateSetupIsRefusedAfterAllNodesRestart` |
| `RecoveryWaitsForAnEngineThatHasDiedDuringItAndRestarted` | `ClusterTest.RecoveryWaitsForNoEngineThatHasDiedDuringItAndRestarted` |
| `LastRelayWaitsForAPeerThatHasJustDied` | `InterfaceMonitorTest.LastRelayWaitsForNoPeerThatHasJustDied` |
| `SetupIsNotUndoneAfterAllRelaysFail` | `RefusalTest.SetupIsUndoneAfterAllRelaysFail` |

Tests of late reports, vacated engines and confirmations differed only in states that no longer exist, and were combined into the schedules of `recovery_test.cpp`.
