# Shorter gaps when engines fail

## Problem

At 120,000 calls the worst gap was about 60 ms for one engine, 100 ms for a host with the active and an engine, and 140 ms for four engines. The targets were 30, 50 and 50 ms.
A timeline on a quiet host, in ms after the fault, showed three causes:

| Fault | Takeover | Engine down | Last pin committed | Last stream resumed |
|---|---|---|---|---|
| One engine | | 35 | 47 | 54 |
| A host | 18 | 51 | 66 | |
| Four engines | | 37 | 86 to 92 | 104 |

Detection took half of the time, a host cost two detections in series, and the control thread was fully busy with a pin and an anchor per leg.

## Timers

Probes go every 2 ms, and the minimum timeout is 12 ms. [engine-health.md](engine-health.md) had rejected 18 ms for its false re-pins, so everything that tolerates a stall was kept near its old value:

- A silence that something explains gets four times the minimum, 48 ms, where it had 54. One stall still raises the short timeout that far.
- An engine registers its own minimum. One that states none gets 48 ms, which covers the agent and every engine of release 0.2. rtpengine blocks while it sets up calls.
- Standbys run the same monitor at half the rate, and a new active continues from theirs. An engine that was silent there must also miss the new active's first two rounds, and one reply cancels what was inherited.

Two things broke.

- **10% loss moved calls.** Six lost rounds in a row are 700 times as likely as nine. The first fix tripled every short silence, but then a common delay of 8 ms doubled the timeout.
  Now only a run of lost probes counts three times, up to a timeout of 24 ms; the sequence numbers tell the two apart.
- **An idle group found its engines unconfirmed.** Keepalives were counted in probe intervals, while an idle round lasts 10 ms. At 2 ms per round they came every 250 ms, and a confirmation lasts 200 ms. They now count the real interval.

## Local anchors

[repin.md](repin.md#taking-both-deadlines-away) let one packet precede its anchor, if it was inside the committed window. The same argument holds for any number of packets. `models/anchors.pml` has a counterexample without each of its seven rules.

| Question | Options | Decision |
|---|---|---|
| A new leg has no window | Start at the source's own counters, which a successor would repeat | Rejected: not if the source changes too |
| | Derive the window from the SSRC on each relay, and log nothing | Rejected: an update can change the clock rate before the anchor commits, and the successor would derive another window |
| | Commit a first window with the rule | Chosen. It costs about 95 bytes per leg in the log, and the output no longer starts at the source's counters |
| A second source under one pin | A local anchor too | Rejected: the model's rule `pin_has_changed`. A successor resumes the first source |
| How the stream uses the anchor | Install it, and keep the committed mapping as a bound | Rejected: every reader of the mapping would have to choose |
| | A narrow path for audio that continues the source | Chosen. Anything else waits for the commit, as before |
| A packet that the previous active had overtaken | Nothing shows it without the anchor | The successor drops such a stream's audio for 45 ms, unless the pin is its own |

Anchors are no longer urgent, so the queue that let other proposals overtake them is gone. The window for pins stays: setups, digits and changes of source still need commits during a re-pin,
and an engine that resumes keeps the calls that have not moved.

## The work per call

A profile of the control thread during the failure of four engines was flat: wake-ups 12%, TLS 10%, page faults 9%, anchors 8%, and building and copying a `SetLeg` for each leg 10%.

- A re-pin now sends the workers 16 bytes per leg, in batches that they prefetch.
- A worker proposes local anchors only 15 ms after the last batch of pins. Holding them on the control thread would have needed the queue again, because a later proposal must not overtake an earlier one.

## Results

One run each, with 120,000 calls of which 12,000 at the full rate, on the batched segment. Compilers kept every core busy, so the timeouts had adapted to 30 ms and more. The runs therefore show the time after detection, and not what the shorter timeout gains.

| Code | Detection to the last pin: 6,000 calls; 24,000 | Takeover to the engine's failure | Worst gap: one engine; a host; four engines |
|---|---|---|---|
| Before, with all calls at the full rate | 17; 65 ms | 87 ms | 85; 155; 118 ms |
| Timers and standbys | 14; 68 ms | 24 ms | 63; 67; 108 ms |
| And local anchors, short pin commands and deferred proposals | 11; 24 ms | 24 ms | 50; 60; 66 ms |

The last three changes were not timed separately. In the simulation, an engine is down at most 16 ms after its crash, and at most 7 ms after a takeover if it failed with the active.

With recorded and transcoded calls on `pomona-engine`, the pins took 35 and 62 ms, and the gaps were 80 and 118 ms, so that target is missed. In a profile, page faults took 20% of the control thread.
The survivors' recording reports also arrive between the batches of pins, one message per call. Neither was worked on.

## The agent

A re-pinned call that is recorded or transcoded waits for its setup in rtpengine. An agent now admits `max_slow_setups` of them for each other engine.
I first told new calls from re-pinned ones by their age, but a direct call that starts to record is old too. The relay now says which sessions are tentative.
Counting in the relay's admission would save the attempts on full engines, and was not built.

## Backup engines

These figures were measured on an earlier implementation, whose code was not kept. Each call had a parsed session on an engine of another failure domain, and a failure was one log entry per engine.
Beside the timers and local anchors, that gained 7 ms. It cost 14% more CPU time per setup, and reserved capacity, so it was removed and not built again.

Without backups, that implementation had gaps of 23 to 29 ms for one engine, 49 to 50 ms for a host and 60 to 72 ms for four engines. With recorded and transcoded calls on `pomona-engine`, it had 35 to 37 ms for one engine and about 100 ms for four.
