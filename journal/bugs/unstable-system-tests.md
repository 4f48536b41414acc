# System tests failed now and then

**Found by** two runs of the whole suite, in which 9 and 3 tests failed.

**Stalls.** In both runs the failures were close together, and the lab reported stalls. In the second, steal time rose from 0 to
between 12 and 32% for as long as the deployment test ran its seven containers. That test now runs alone, after the others. No limit changed.

**A race.** The test behind a router asked a restarted relay for its status before that relay listened. It now waits with the helper that
the other restart tests use.

**Another race.** `AudioCallTest.LoopsAPromptAndSkipsAPause` failed in 3 of 20 runs. It plays a prompt in virtual time, which could overtake the
thread that decodes the file. It now decodes the file first, with the same assertions.
