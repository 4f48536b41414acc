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
