# Widening the simulation

The merge that this page tests has been replaced by journals, and its excuses by [another rule](simulated-journals.md).

## Problem

The simulation passed 100,000 seeds while one lossy host could erase every call of its group. It had three blind spots:

- Its checker gave up all calls once every listed relay was dead, which is exactly the state that the fault produced.
- Loss stopped at 30%, hit both networks alike, and no fault led to another.
- It had its own copies of the relay's loops, without ng, the request queue or the order of the flushes. Its streams were regular.

## Design

**The loops.** `ControlIteration` and `HeartbeatCore` take a clock and an interface for their outputs, and the daemon and the simulation
both run them. A simulated thread can be preempted, and killed, before and after each flush. The request, datagram and completion queues
now share one `BatchQueue`. The ng `ShardQueue` stays apart: its producers may also consume, under the queue's own lock.

**Which losses are excused.** Asking the product whether it could have known would excuse its mistakes. The tracker instead looks only at
what was killed: a call is given up if its engine was killed, all listed relays are gone, and no live relay has a copy.

**Digits.** Each packet names the last digit that its sender completed. If all audio around that digit arrived through one relay, the digit
did not overlap an outage, and must have been heard. That needs no knowledge of the faults.

## The old design under the new episodes

100 seeds each, with one episode. The deadline was raised to 4 s, so that a failure is a lost call and not a late one.

| Episode | Seeds that lose a call |
|---|---|
| `crash_after_loss` | 13 |
| `crash_after_control_outage` | 2 |
| `crash_after_standby_pause` | 36 |
| `crash_after_standby_restart` | 18 |
| `all_relay_restart` | 75 |

`control_outage` had a gap above 100 ms in 87. The irregular streams failed 100 of 100 seeds, 72 of them with a doubled digit.

## What it found in the new design

| Stage | Seeds | Failed |
|---|---|---|
| Voters and the first merge | 600 | 87 |
| Links over both networks, and the wall clock | 7,000 | 31 |
| Irregular streams | 16,000 | 32 |
| `chaotic_restart`, and fixes for silent engines | 47,935 | 46 |
| Fingerprints only from engines | 98,435 | 66 |
| `358a857` | 100,000 | 54 |

The cases that involve a merge were rare, so `chaotic_restart` restarts all relays in the middle of a chaotic episode. By itself it
failed 70 of 7,660 seeds, when the full mix failed 22 of 15,960.

| Finding | Fix |
|---|---|
| An active without standbys or engines acknowledged changes alone, and died | It refuses them |
| With all engines silent, a teardown was acknowledged on the standby. All relays restarted, and the call sent audio again | No write is acknowledged, and no anchor used, while no engine is up |
| A merge without any copy restarted the group's time, and each late copy corrected it once more | The time starts from the wall clock, and the correction is absolute |
| A relay contributed a request's fingerprint without its change, so the retry was a "duplicate" | A complete merge takes fingerprints only from engines |
| Tombstones died with one engine, or never reached it before a takeover | They are stored again when an engine is vacated, at a takeover, and for a duplicate |
| A read of a silent engine's call said "not found", and a re-INVITE created a second call | Both are refused while the table may lack calls |
| The only copy was on a paused relay, and the wait ended when the dead engine restarted | The wait covers every configured relay |
| A control outage of 80 s after a restart outlasted the time for late copies | That time runs only while an engine is up |
| A relay resumed after 40 s and forwarded an ng offer whose tombstone had expired | Requests are forwarded for 1 s at most |

Four failures were the simulation's own, and I first took each for the product's. A killed thread unwound through Boost's `consume_all`,
which then freed its items twice; that showed as a wrong heartbeat tag in another seed of the same process. An engine handled datagrams with
a time that it had read before a preemption, and so reported a clock 517 ms ahead. It also handled them before the effects of its tick. And
the bound for a drain left no room for the commit after one lost packet.

For a digit that a new engine repeats after a stall, I tried dropping every same-code packet without a start until ten audio packets have
passed. That cut real digits in four unit tests, and was not kept.

A seed now costs about 0.7 s instead of 0.09 s. The profile is flat.

## What still fails

At `358a857`, the five episodes of the first table pass 100 of 100 seeds each, with four episodes per seed and the real deadlines. **The goal of
100,000 passing seeds is missed.** No seed misdelivered a packet, had two actives, or lost an established call that had a copy left.

| Failure | Count | Examples |
|---|---|---|
| A stream is late or loses a packet, in 15 cases at a switchover | 29 | 1716, 1100, 5775, 5836 |
| A digit is doubled | 12 | 12815, 19611 |
| A digit is misplaced or lost, or a timestamp is off by over 500 ms | 7 | 38709, 26880, 36052 |
| A deleted call returns to the table: from a late copy, or after a media outage of 88 s | 3 | 21962, 29752, 47453 |
| The gap after a standby's pause exceeds 500 ms. The case that I examined has no witnesses, so a challenge takes 300 ms | 2 | 13823 |
| An ng answer finds no call, after an engine and both relays died. Not examined further | 1 | 60375 |

Earlier runs showed three more faults once each. They are not fixed, although no seed of this run reaches them:

- A standby that takes over uses its latest anchors before their engines have confirmed them. If it dies too within that round trip, the
  merge lacks those anchors, and the stream's counters jump. A fix must hold those legs at every takeover, or store on the engine first.
- A merge without any copy admits new calls once a restarted engine is up. One can get the virtual port of a silent engine's call.
- A leg that had been silent for 61 s stepped by 3,558 after a restart of all relays.
