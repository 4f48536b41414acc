# One call took down every engine in turn

**Found by** independent tests with rtpengine: an AMR call that made it abort, a transcoded call with oversized payloads, and a
recorded call on a frozen disk.

**Symptom.** The engines went down one after another, and again after each restart. The other calls lost most of their audio.

**Cause.** `EngineSupervisor` re-pinned every call of a failed engine without any limit, including the call that had made it fail.

**Fix.** `CallIsolator` isolates the calls whose new engine fails within 2 s of their re-pin. They run together, preferably on an
engine that has already failed, and each further failure halves them. The call that remains is
unpinned, with `call_failed`. `docs/architecture.md` has the rules.

The first version sent calls back to an engine that had restarted at once, so a second crash of that one engine isolated them. The simulation
showed it, and re-pins now avoid an engine for 2 s after its failure.

That version also never used the last unaffected engine, and counted each failure of one flapping engine against the same calls. An independent
test showed ordinary calls that stayed silent for good in both cases. Calls now wait 3 s for an engine to return, and avoid the engine of their latest failure.

**Failed attempt.** Waiting 200 ms instead of 3 s for the last engine keeps the deadline after two unrelated crashes. But one call then crashes all three
engines, and 46 calls lose their audio instead of at most 8. Both cases look the same until the third engine has been tried.

**Second failed attempt.** Calls waited only if the second failure came within 300 ms of their re-pin, because a slower call gives the first engine time to restart. That kept the
deadline after two crashes 500 ms apart. But a call that needs 400 ms then crashed all three engines, so the change was undone. Any threshold has such a call. The table shows simulated runs of 60 s with 46 calls on three engines. About 55 silent call-seconds are those of the faulty call.

| The call crashes an engine after | Restart takes | Silent call-seconds before, after | Time without any engine before, after |
|---|---|---|---|
| 20 ms | 1 s | 74, 74 | 0, 0 |
| 350 ms | 100 ms | 65, 65 | 0, 0 |
| 350 ms | 1 s | 70, 63 | 0, 0.24 s |
| 600 ms | 1 s | 66, 58 | 0, 0 |
| 350 ms | 2.5 s | 80, 131 | 0, 1.74 s |

The packaged units restart an engine after 100 ms, and rtpengine after 1 s.

**Cost.** The relay cannot tell such a call from unrelated failures in quick succession. If two of three engines fail within 2 s, the calls
that were on both have no audio for up to 3 s, and after a third failure for 10 s or more. If no engine is restarted, the call still takes the
remaining ones down. Identifying one call among n takes about log2(n) further failures. A takeover forgets the history.

**Test.** `tests/control/call_isolation_test.cpp`.
