# System tests failed now and then

**Found by** two runs of the whole suite, in which 9 and 3 tests failed.

**Stalls.** In both runs the failures were close together, and the lab reported stalls. In the second, steal time rose from 0 to
between 12 and 32% for as long as the deployment test ran its seven containers. That test then ran alone, after the others. No limit changed.
It is not the only source: a later run had 10 to 60% of steal time for a minute without it, and four tests failed in that minute.

**Open.** `test_differential.py` with rtpengine once lacked the last two packets of a transcoded stream, beside a compiler and with 4% of
steal time. That was not traced. It has also failed with both engines at 3 to 23% of steal time, and then ran alone too.

**Python's garbage collector.** A full collection took 37 to 49 ms of CPU time, and one ran while the differential test was sending.
Collections now run only between tests. No failure was traced to one.

**A race.** The test behind a router asked a restarted relay for its status before that relay listened. It now waits with the helper that
the other restart tests use.

**Another race.** `AudioCallTest.LoopsAPromptAndSkipsAPause` failed in 3 of 20 runs. It plays a prompt in virtual time, which could overtake the
thread that decodes the file. It now decodes the file first, with the same assertions.

**Contention on the host.** Steal time comes in bursts of minutes; one of 20 to 45% failed nine tests. Keeping the vCPUs awake with idle-priority
loops lowered the steal counter, but in alternating periods it made late wake-ups more frequent. Waiting until idle CPUs woke promptly did not help either:
they did so throughout a burst that failed 19 tests. Next, a test started only once a small cluster showed little steal time.
One run passed that way. The following one used up its 20 minutes of waiting, and failed nine tests.

**The wrong guess** was that the bursts came from outside. Each of seven began when the suite started four clusters at once, on eight CPUs each,
and the four workers' probes prolonged it. One scenario of 400 calls, run alternately in each layout eight times, gave:

| Clusters | Most steal time of one CPU in one 100 ms sample | Media latency p99.9 | Failed or inconclusive |
|---|---|---|---|
| Four, on 8 CPUs each | 30 to 330 ms | 10 to 63 ms | 2 of 32 |
| One, on 2 CPUs | 10 to 30 ms | 14 to 67 ms | 0 of 8 |
| One, on 4 CPUs | 10 to 30 ms | 9 to 13 ms | 0 of 8 |
| One, on 8 CPUs | 10 to 40 ms | 8 to 14 ms | 0 of 8 |
| One, on all 32 CPUs | 10 to 20 ms | 8 to 9 ms | 0 of 8 |

Compilers ran on some CPUs throughout. Why the host treats four clusters so much worse is not known.

**Fix.** The system tests run one at a time again, as in release 0.1.0. The wait remains for contention from outside, and now
looks at the length of a stall, because an average does not tell many short delays from a long one. A stall that begins during a test still fails it.

**All CPUs were too many.** With 32, one run of the suite passed. In the next, the differential test lost one packet in each of nine streams at the same
instant, with a stall of 50 ms in the same two seconds. Where they were dropped was not traced; a lapsed lease would do it. An earlier stall had fallen into the start of its cluster, after the wait.
In seven alternating runs each, without any wait, the longest stalls were 70 ms on 32 CPUs, 40 ms on 8 and 30 ms on 4, and that test failed once, never and once.
The tests now use eight CPUs, wait after a stall of over 30 instead of 40 ms, and also wait after a module's cluster has started.

**A planted defect that removed nothing.** The audit's test for loss in a switchover removed what the client received in the 50 ms after it.
A stalled client received nothing then. The test now removes the packets of the first 50 ms in which the client sent.
On the failed run's record the checker then reports 26 violations instead of 0; on a normal one, 33 either way.

**The lab's bridge** had [a race](lab-bridge-reorders-frames.md), which once failed `test_impaired_links` on XDP.
