# Tentative changes

## Problem

An engine can refuse a setup or an update, and the active then undoes it. If a takeover came in between, the new active had to
know two things: what to restore, and that no client had been told of a success. It guessed both from its last 1,024 log entries and from
the moves that they recorded. [Three](bugs/incomplete-rollback.md) [rounds](bugs/refused-update-survives-a-takeover.md) of
[fixes](bugs/repetition-undoes-acknowledged-update.md) still left every refused setup in the table, and many updates; one of them undid an acknowledged update.

20 clients kept asking for a missing prompt, half by `PUT` and half by `PATCH`, during six crashes of the active and two switchovers. That left 23 silent calls.

## Options

| Option | Result |
|---|---|
| Log the undo record only once an engine reports the session as pending | Not built. Calls that no engine can refuse would need one commit, but a takeover before the second entry would still leave the change |
| Respond at the engine's receipt, and log the acceptance later | Not built. A tentative rule may then have been acknowledged, which is the guess that was to be removed |
| **Log every refusable change with its undo record, and respond after the commit that removes it** | 0 silent calls in the same run |
| The record as a field of `PutRule` | Dropped. The detached legs are known only after that command, and a `Rule` has no room in its size class. It is a command of its own, in a small map |

## Cost

One command per change, and one per log entry for all its decisions. In `setup_benchmark` the difference is below the noise of a shared machine. Per call, with its teardown and anchor, in alternating runs:

| Run | Active before, after | Standby before, after |
|---|---|---|
| 1 | 10.5 µs, 12.3 µs | 4.3 µs, 4.7 µs |
| 2 | 10.2 µs, 8.4 µs | 4.1 µs, 3.3 µs |
| 3 | 10.8 µs, 11.0 µs | 4.3 µs, 4.3 µs |
| 4 | 7.0 µs, 6.8 µs | 2.9 µs, 2.7 µs |

A setup takes one more round trip to the standbys. During a large re-pin, each commit waits for one window of it, so a setup now waits for two.

## What was not obvious

- **A merge must keep tentative changes.** An evicted standby has the undo record but not its removal, and would revert an acknowledged change. So a refused change
  still stays if all relays fail during the decision. That ends when the log itself survives.
- **Below feature level 1 the record must not be logged,** although an old standby would merely skip it. An old active acknowledges a repetition without removing the
  record, and a later new one could then revert the change. The active keeps the record to itself instead.
- **A refusal must not wait for the drain interval.** It inherited that wait from the success that it replaced, and an active that no engine has answered never ends a drain.
- **Only requests for the same call waited at first.** An independent test sent two refusable setups for the port of a live call, and left that call detached in 12 of 20 runs:
  the first revert found the port taken, and the second found the first call gone. A request for such an endpoint now waits too. Copying the detached legs into the second record was
  the alternative, but it reattaches a stale call if the first setup is accepted and then ends.
- **Held responses.** A new active that no engine answers used to leave ng commands unanswered, because an error seemed as wrong as a success: the command had been applied.
  A setup now stays tentative until the fence, so its refusal leaves no call. An update gets an error that leaves its outcome open.
  The trigger is the existing media outage of 1 s, not the admission timeout: that may be 0, and every takeover would then refuse requests.

## What a revert forgot

These were found by reading, because the simulated engines refuse nothing. Each has a test in `refusal_test.cpp`, `fleet_test.cpp` or `node_test.cpp`.

| Case | Effect | Fix |
|---|---|---|
| Another call used and released the endpoint that the update had left | The leg sent there again | A request for that endpoint waits for the decision |
| The same, through another group | The same | A leg that returns without its claim waits for its SBC's next packet |
| The leg was detached or unconfirmed before the update | The revert attached and confirmed it | The undo record has a bit per leg |
| The refused setup had revoked the claim of a call with a `request_order` | That call stayed silent | Its RTP takes the endpoint back if that is free |
| An update was refused for capacity or overload | A delayed copy of the datagram took effect | The refusal leaves a tombstone, as that of a setup did |

Making every returning leg wait for its SBC would have been one line, but silences a party that only listens. Keeping the claim until the decision was not built:
a synchronization repeats only the claims of legs, so the new home of a moved prefix would not know it. A message that hands a revoked claim back was not built either. It would help only a leg whose SBC sends nothing.
