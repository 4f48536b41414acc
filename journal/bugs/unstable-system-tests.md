# System tests failed now and then

**Found by** two runs of the whole suite, in which 9 and 3 tests failed.

**Stalls.** In both runs the failures were close together, and the lab reported stalls. In the second, steal time rose from 0 to
between 12 and 32% for as long as the deployment test ran its seven containers. That test now runs alone, after the others. No limit changed.
It is not the only source: a later run had 10 to 60% of steal time for a minute without it, and four tests failed in that minute.

**Open.** `test_differential.py` with rtpengine once lacked the last two packets of a transcoded stream, beside a compiler and with 4% of
steal time. That was not traced. It has also failed with both engines at 3 to 23% of steal time, and now runs alone too.

**Python's garbage collector.** A full collection took 37 to 49 ms of CPU time, and one ran while the differential test was sending.
Collections now run only between tests. No failure was traced to one.

**A race.** The test behind a router asked a restarted relay for its status before that relay listened. It now waits with the helper that
the other restart tests use.

**Another race.** `AudioCallTest.LoopsAPromptAndSkipsAPause` failed in 3 of 20 runs. It plays a prompt in virtual time, which could overtake the
thread that decodes the file. It now decodes the file first, with the same assertions.

**Contention on the host.** Steal time comes in bursts of minutes; one of 20 to 45% failed nine tests. Keeping the vCPUs awake with idle-priority
loops lowered the steal counter, but in alternating periods it made late wake-ups more frequent. Waiting until idle CPUs woke promptly did not help either:
they did so throughout a burst that failed 19 tests. A test now starts only once a small cluster shows little steal time.
A burst that begins during a test still fails it.
