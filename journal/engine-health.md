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
