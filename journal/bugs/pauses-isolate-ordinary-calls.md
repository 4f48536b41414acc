# Short pauses of engines silenced ordinary calls for 10 s

**Found by** an independent test of fault sequences. Release 0.1.0 did not have the fault.

**Symptom.** One engine paused twice for 200 ms, and another crashed in between. Four of 30 calls had no audio for 10 s, although two engines were up.
Three pauses without a crash cost 2 s.

**Cause.** After their third failure, [isolated calls](call-that-fails-every-engine.md) waited for another engine that had failed before, here the dead one.
That wait keeps a call from crashing the whole pool, but it also applied when the engine had only paused.

**Fix.** If the same process is up again within 2 s, one cohort may return to it. The other may use an unaffected engine if every other engine that
has failed is still down. A cohort does not return early to an engine that has failed twice in a row, because a flapping engine would soon get a call blamed.

**Cost.** While an engine is down, a call that stalls engines can reach an unaffected one 10 s sooner.

**Second fix.** A fourth pause still made more cohorts than there were engines, and a call that met three pauses alone was blamed. A call can crash an engine or stall
its media, but a stalled engine still answers probes or its control connection. So an engine that answered neither, and then resumes with the same incarnation, was paused or cut off.
Its failure is withdrawn, and the calls that it isolated are released. The cost is that a call which freezes a whole engine process for a while is not identified.

**Open.** A series of stalls of only the media, such as pauses of rtpengine without its agent, looks exactly like a call that stalls engines.
While two of three engines are paused at once, calls that were on both wait until one resumes, for at most 3 s.

**Tests.** `ShortPauseTest`.
