# Short pauses of engines silenced ordinary calls for 10 s

**Found by** an independent test of fault sequences. Release 0.1.0 did not have the fault.

**Symptom.** One engine paused twice for 200 ms, and another crashed in between. Four of 30 calls had no audio for 10 s, although two engines were up.
Three pauses without a crash cost 2 s.

**Cause.** After their third failure, [isolated calls](call-that-fails-every-engine.md) waited for another engine that had failed before, here the dead one.
That wait keeps a call from crashing the whole pool, but it also applied when the engine had only paused.

**Fix.** If the same process is up again within 2 s, one cohort may return to it. The other may use an unaffected engine if every other engine that
has failed is still down. A cohort does not return early to an engine that has failed twice in a row, because a flapping engine would soon get a call blamed.

**Cost.** While an engine is down, a call that stalls engines can reach an unaffected one 10 s sooner.

**Open.** A fourth failure in quick succession can make more cohorts than there are engines, and the others wait 2 s each. A call that meets three failures
alone is blamed, and waits 2 s.

**Tests.** `ShortPauseTest`.
