# The gap across a failure at peak load

## Problem

With 120,000 calls, four engines that crash together left a gap of about 100 ms, and 120 ms with recorded and transcoded calls. Streams on other
engines had gaps of 60 to 100 ms. All figures are from the batched segment, on a guest with 32 AMD EPYC vCPUs that also runs the whole lab.

## Where the time went

One run of each scenario at `274262db`, under `perf`, with 0.1% of steal time. Times are ms after the fault.

| Fault | Limit | Detection | Last pin committed | Streams: half, 90%, last | Worst gap |
|---|---|---|---|---|---|
| The active | 35 | 16 | | 34, 42, 47 | 33 |
| Its media link | 35 | 15 | | 32, 40, 45 | 62, on a new call |
| A host with the active and an engine | 35 | 17; the engine 35 | 43 | 53, 59, 63 for the engine's | 63 |
| Four engines | 22 | 33 to 37 | 77 | 66, 83, 88 | 100 |
| One `pomona-engine` | 17 | 27 | 46 | 44, 52, 55 | 50 |
| Four of them | 22 | 27 | 106 | 73, 114, 124 | 121 |

[where-the-time-goes.md](where-the-time-goes.md#the-limit) counts the limits. The control thread was busy from the detection to the last pin, and waited for no CPU.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| The timeout was 24 ms, not 12 | Nearly every rise of it was for a "lost" probe, on a segment that lost none. A worker that is 2 ms late skips a sequence number | The worker reports whether a probe that it sent went unanswered |
| 24,000 local anchors entered at once | They took the control thread 85 ms, together with the compaction that they caused. 126 changes of source waited behind them | 256 per millisecond, and anchors that a packet waits for overtake them |
| The hold of frames overflowed | 4,096 frames per worker last 14 ms when four engines fail. The gap toward the engines was 12 ms longer than that toward the SBCs | Half of the frame pool |
| Cache misses on the legs of two-leg calls | They are outside the rule, and nothing prefetched them: 14 of 67 ms | One function prefetches a rule with its parts, 32 rules at a time |
| Engines got all their sessions in one piece | The last one needed 11 to 18 ms after the last pin | 512 legs each in turn: 5 to 7 ms |
| Recording reports and acceptances, one message per call | 17 ms of 88, once the turns had moved them into the re-pin | They share receipts, and reports and requests wait for the re-pin |
| Encoding and copying | 9 to 11 ms for the sessions, and 6 ms for TLS | Sessions are written without the generated serializer, and TLS records straight into the send buffer |
| A compaction encoded each rule before its pin changed | 10 ms of 68 when the two coincided, which was often | The snapshot notes the previous pin instead |
| Prefetches of 32 whole rules in a row | [packet-cost.md](packet-cost.md#prefetches-that-are-dropped) shows that most are dropped. `CallSet::remove_rule` also took 4.5 of 57 ms | One rule at a time, four ahead |

The gap of 62 ms on a new call has [its own page](first-anchors.md).

## The control thread's time

From temporary timers, in ms, with the turns and the prefetch of the legs but before the later changes. The timers themselves added about a tenth.

| Phase | 24,000 one-leg calls | 24,000 recorded or transcoded calls |
|---|---|---|
| Plan, and checking each move | 6.1 | 7.3 |
| Tokens, and the rule table | 9.1 | 9.9 |
| Encoding sessions | 11.2 | 9.3 |
| Link buffers, TLS and `write` | 16.0 | 19.7 |
| Reading the engines' messages | 1.6 | 21.8 |
| The journal | 2.4 | 3.5 |
| A running compaction | 12.3 | 0 |
| Requests, and the rest | 9.1 | 16.6 |
| Total | 67.8 | 88.1 |

## Results

One run per row, of shortened scenarios, so the rows show directions and not margins. The runs with over 1% of steal time are marked. Worst gaps in ms:

| Code | A host | Four engines | Other streams | One `pomona-engine` | Four of them |
|---|---|---|---|---|---|
| Release 0.3.0 (2.4% of steal time) | 70 | 93 | 85 | | |
| `274262db` | 63 | 100 | 93 | 50 | 121 |
| Paced anchors, the larger hold, turns and prefetched legs (2.0%) | 78 | 110 | | 52 | 129 |
| And skipped probes, shared receipts and TLS | 60 | 98 | | 45 | 105 |
| And deferred reports and requests, and the encoder | 88 | 117 | 52 | 27 | 65 |
| The same, with the [cheaper first packets](packet-cost.md) after a takeover | 51 | 82 | 17 | | |

In the fifth row, the engine timeout had adapted: the host's engine was down after 71 ms, and the four after 44. A thread on the media path then also stood still for 45 ms. In the sixth, a compaction was running. Neither row has the last two changes of the table above.

**Wrong guesses.** The turns alone made the re-pin of recorded calls slower, 99 against 80 ms, because the engines' reports then arrived during it. Huge pages for the heap gained nothing in one noisy run.

## The national site

| Run | Takeovers in the rack's failure, ms | Engines down, ms | Worst gap, ms | Verdict |
|---|---|---|---|---|
| `274262db`, under `perf` | 18, 79 | 83 to 98 | 208 | Failed: four false re-pins |
| The first changes above | 88, 104 | 42 to 58 and later | 201 | Passed, with a false takeover |
| And skipped probes | 18, 18 | 50 | 143 | Failed: 128 ms on other streams |
| All but the last two, with the media threads one priority above the others | 18, 105 | 50 and later | 241 | Passed; 52 ms on other streams |
| The same without that priority, with the cheaper lab | 17, 69 | 33 to 97 | 144 | Failed: 113 ms on other streams |

During the burst all 32 vCPUs were busy, for six seconds: the relays' workers took 7.0, their control threads 6.8, the engines 5.0, the witnesses' logs 3.0, the segments 2.8 and the journals' copiers 1.7. A trace of the real-time threads had
six stalls of 10 to 31 ms in that time. In the two longest, a running heartbeat thread's vCPU took hardly any timer interrupt, so those were the host's. Three such stalls in a group make its lease up to 100 ms, and its engine timeout
is at 48 ms within the first seconds. One false takeover in five runs shows that neither is too careful on this machine, so both were left.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| One thread does all the work of a re-pin | 1.8 µs per call, or 45 ms for four engines, in a flat profile. A gap of 45 ms leaves 1 µs | A thread for the engines' connections would take over TLS and the system calls, about a quarter. It adds two wake-ups to each setup, and was not built |
| One stall lengthens the engine timeout for 20 s | Four engines were down after 17 to 20 ms in quiet runs, and after 44 ms in one that had had a stall | Hosts whose vCPUs do not stall |
| The lab fills the machine at the national site | 31.8 of 32 vCPUs | More machines, or a higher priority for the lab's media threads, which passed once |
