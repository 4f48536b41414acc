# Deciding that an engine is down

## Problem

The engine's timeout is most of the audio gap after its crash, so it must be short. But a relay that was itself stalled, or
has lost its link, sees every engine fall silent, and must not answer by moving 120,000 calls. An engine can also answer
every health check and move no media.

## Decisions

**One criterion: the consumed-packet counter advances.** The first design had two, "answers probes" and "consumed keeps up
with forwarded". The second cannot judge an engine without calls, and an engine that was emptied because its media
stalled has none: it would have been declared healthy again at once. So each probe travels with one RTP packet of no call,
which the engine counts only when its media path runs. The forwarded counter and the second detector were dropped.

**Count rounds, not time.** Comparing probe sequence numbers ("eight behind the best engine") was considered and fails
after a worker stall: the queued probes leave together, the fastest engine jumps ahead by eight, and all others look dead.
Instead a round adds to an engine's silence only if other engines made progress in it: in full if half of them did, at a
fraction if fewer did, not at all if none did.

**The control connection is checked too.** With a silent cut of only that connection, probes succeed while new sessions
never arrive, and calls would be acknowledged without audio. The engine therefore answers each `Demand` message.

**Down does not mean unpinned.** If all control connections fail, every engine is down and nothing fits anywhere, yet the
calls still have audio. A call is unpinned only when its engine's media has been silent for 1 s.

**Health is replicated; standbys do not judge.** A standby's probes cannot carry media through the guard. The new active
starts from the committed states, and an engine that died together with the old active costs one more timeout.

## Packet loss took healthy engines down

With 1% loss on the active's links, 10 engines and 1,000 calls, the relay re-pinned 22 times in 13 s, with
`cause=control_timeout`. A lost `Demand` or receipt was the last segment on its connection, and TCP retransmits such a segment
only after 200 ms; the limit is 150 ms. A longer limit would have hidden the symptom and left the same stall in replication.

An unanswered `Demand` is now repeated every 12 ms, which puts a segment behind the lost one in either direction and costs nothing
without loss. The same run then had no re-pin (one run each). Replication answers on another connection, so it gets four
unconditional keepalives 5 to 75 ms behind its last message instead. For 160 engines that would have meant five segments per message.

## Fixed against adaptive timeout

I logged every silence from which an engine recovered: 20 engines, 120,000 calls at 2% of the packet rate, 374 s on a virtual
machine that was shared with compilers and with other labs at a higher priority. The table replays that trace under each policy.
The trace ends where another lab starved this one for seconds.

| Policy | False re-pins | Timeout in force, median / p90, ms |
|---|---|---|
| Fixed 18, 21, 24 ms | 36, 25, 21 | |
| Fixed 27 ms | 9 | 27 / 27 |
| Fixed 36 ms | 2 | 36 / 36 |
| Fixed 45 ms | 0 | 45 / 45 |
| At least 18 ms, 1.5 times the longest silence, which decays in 20 s | 10 | 19 / 36 |
| The same, at least 24 ms | 9 | 24 / 36 |
| **The same, at least 27 ms** | 4 | 27 / 36 |
| At least 27 ms, decay in 120 s | 2 | 37 / 50 |
| At least 21 ms, 2 times, decay in 60 s | 0 | 41 / 60 |

I had planned to lower the minimum to 18 ms, which would take 9 ms off the [gap](repin.md). It more than doubles the false
re-pins, and each of those is itself a gap for 6,000 calls, so the default stayed. Adaptation halves them at the same median,
because stalls come in clusters. On this machine, no policy had both zero false re-pins and a timeout that allows a 50 ms gap.
