# A refused call stayed on the last engine that it had tried

**Found by** an independent test of drains and full disks, with a prompt that only one engine had.

| Symptom | Cause | Fix |
|---|---|---|
| A full recording disk silenced the engine's calls for good. Release 0.1.0 kept their audio | All refusals counted alike, so the call stayed on an engine that lacked its prompt | The call returns to an engine on which only its recording fails |
| A silent call never moved to an engine that had been repaired | Its own engine's repeated refusals kept those of the others from expiring | Each engine's refusal expires after a minute |
| A call that was updated during a drain did not return to the draining engine | The return required the version that had left | An update ends that right only after another engine has accepted the call |

**Cost.** A call that has audio on no engine is re-pinned once per engine and minute.

**Tests.** `RefusedDrainTest`: `CallReturnsTo*`, `CallWithoutAudioTriesARepairedEngine` and `CallThatIsUpdatedDuringItsMoveReturns`.

[Further cases](refused-call-misses-the-draining-engine.md) involved a draining engine.
