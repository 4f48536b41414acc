# SIGHUP ended the guard

**Found by** an independent test of the operator's tools.

**Symptom.** `pomona guard` died of SIGHUP, which reloads every other program. Its filters stayed, but until it was started again
nothing saved new epochs or filtered a recreated interface.

**Cause.** It blocked only SIGINT and SIGTERM.

**Fix.** It logs `reload_failed` and goes on. A restart applies a changed file without a gap.

**Test.** `test_guard_keeps_running_after_sighup`.
