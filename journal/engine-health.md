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

## A second opinion from the control connection

On a host with heavy steal time, `pocatel.toml` had 24 false re-pins and then 210 refusals. The adaptive timeout had a cost too: one
stall of 100 ms made the next real crash take 150 ms to detect.

A crash silences both of an engine's paths, while a stall of its media thread or of the segment silences one. So an engine that has been
silent for 15 ms now gets a `Demand` at once. If it answers, it has 54 ms, and so have the engines that are silent with it. The receivers of
a re-pin have 54 ms as well. Only the remaining silence counts toward the 27 ms.

One trace of 240 s (20 engines, 20,000 calls, 60,000 packets/s, shared memory), beside compilers and other labs:

| Silences that an engine recovered from | Of 18 ms or more | 27 ms | 54 ms |
|---|---|---|---|
| On the media path, which was the only criterion | 265 | 88 | 12 |
| With none of these explanations | 1 | 1 | 0 |

Five engines were declared down. The old detector did not run beside it, and would have adapted, so 88 is not its number of re-pins.
The three explanations were not counted separately.

- **Cost.** A dead media link under a live control connection now takes 54 ms to detect. An engine that replies to probes without consuming
  media still takes 27.
- **Limit.** An engine that serves control on its media thread, or whose whole machine stalls, gives no second opinion about itself.
- **Several silent engines.** I first gave them no more time, since a rack failure looks the same. Then random schedule 45, on 8 cores,
  stalled six engines on both paths. Three resumed just after their timeout, and 14,000 calls still moved. Now a quarter of
  the engines, and at least three, have 54 ms, and a re-pin stops when its engine resumes.
- **Wrong guess: explained silences say nothing about crashes.** At first they did not lengthen the 27 ms. Three runs of schedule 45
  on 8 shared cores, with temporary logging, then had 3, 8 and 10 unplanned re-pins, and the last failed; one run of the old code had none. In the
  failed run, media delays of 39 ms came 0.5 s before two engines stalled for 42 ms. Learning from those of 27 ms or more
  (f1b887e) gave 2, 4 and 0, with one failure. Now every silence lengthens the timeout as it used to, but to 54 ms at most; only unexplained silences
  take it further. Two whole and three half runs then had no unplanned re-pin, and neither had three half runs of the old code. So
  these runs do not show fewer false re-pins than before.
- **Not built: keeping the old engine's packets in a false re-pin.** An engine reads its queued packets before it deletes sessions, and
  its late packets have no sequence numbers left once the new anchor exists.

## A silent engine must not refuse calls

A down engine left the capacity at once and stayed out for up to 3.2 s, while admission kept a full reserve on the others. Opening the
reserve as soon as an engine goes down was rejected: after a real crash under overload it would fill within a second. Instead a setup waits, for
the admission timeout at most, and a waiting setup or a call that fits nowhere cuts the recovery time to 27 ms. The engine then serves as
the reserve, and gets calls last.

Three of 20 engines paused five times for 200 ms, at 120,000 calls on 140,000 units (one run each, shared machine):

| | Refused | Setup p99 | Worst gap in each of the five pauses, ms |
|---|---|---|---|
| Before | 6,096 of 10,000 | 11 ms | 202, 209, 42, 41, 40 |
| After | 0 | 197 ms | 202, 208, 201, 201, 201 |

That is a real trade. Three engines exceed the reserve, so some calls fit nowhere until the pause ends; the old code had refused enough calls
to make room for the later pauses.

## Calls acknowledged on a dead engine

An overloaded run (29% loss, media latency of up to 870 ms) reported 52 calls "acknowledged on engine-3, which got no session", the
examples 460 ms after that engine was killed. The checker was right. Its relay logs were not kept, but the code explains it: both timeouts count
rounds, and a round counts only if the control thread runs and, for media, other engines are heard. That is right for moving 6,000 calls,
but admission used the same verdict, and declining an engine costs nothing.

Admission now requires that the engine answered a control message sent in the last 200 ms by the clock, and prefers engines with no overdue
answer. After a silent cut of the control connection, as in the [partition on 212 machines](fleet.md), an engine gets calls for about 65 ms
instead of 200. They are re-pinned like its others.

Acknowledging only after the engine confirms the session would close that window. It was not built: it adds a round trip to every setup, and
the caller cannot tell this case from a crash just after the confirmation.

## The default reserve

The relay reserved the largest failure domain, while a refusal is justified only by the largest engine. An engine's `failure_domain`
thus made a relay with the default configuration refuse calls early. The domain reserve is now chosen on the relay.
