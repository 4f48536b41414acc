# Irregular streams

## The problem

The lab's streams were regular, and real ones are not. `test_streams.py` sends 150 packets of each kind:

| Stream | Delivered before | Now |
|---|---|---|
| Every tenth packet 1 ms after its successor | 135 | 150 |
| Bursts of three through rtpengine, whose threads reorder them | 128 | 150 |
| Opus at half its clock rate | 142 | 150 |
| Opus at a sixth | 138 | 150 |

G.722 at twice its clock rate lost nothing, but needed 69 commits in 5 s. Each of seven wrong clocks now needs at most 8 in 10 minutes.

## Reordering

The successors of a missing packet wait 10 ms, sorted. A fixed 40 ms would cover more, but would add that to every loss. Instead, a
stream whose skipped packet does arrive extends its own wait, which costs at most one packet. A packet that is early also waits until it is due, for
free; that covers two packets that exchange their arrival times. No packet waits after a gap of 16 or a takeover, so outages are no longer.

My first due time came from the previous packet's arrival. Two gaps in one burst then waited 60 ms, so the timestamp now limits it.

## Wrong clocks

| Option | Objection |
|---|---|
| A measured clock rate in the checkpoint | Not built. It covers neither a stopped clock nor one that stops in each silence |
| A new anchor whenever the timestamp leaves the window | The previous design: a commit per 60 ms of lead |
| After four corrections, the active changes the offsets without commits | Chosen. A successor starts above the reported position, so it needs no offsets |

Such a stream takes the slow path for every packet. It gets the source's step or one ptime, whichever is closer to real time.

I first let a slow clock fall 300 ms behind before correcting it. The lab, which measures gaps by timestamp, reported the correction as a gap of that
length. Short steps are now recognized from 60 to 120 ms of lag, and the lag is kept.

## Backlogs

A backlog used to be audio that lags its own clock. It is now five packets in quick succession after a pause in the arrivals, so the
first lagging packet waits 10 ms for the others.

A transcoding rtpengine can pause and then burst, and plain rtpengine delivers all of that. Two ways to match it failed:

- Delivering up to 450 ms of lag unchanged. The property test found steps 590 and -510 ms from elapsed time within 10,000 schedules.
- Correcting the timestamps instead. Not built: one stall of a switch would put all streams on the slow path for 35 s.

## Restarts

The first packet of restarted counters used to be dropped, and now waits for the second. Sparse streams showed that it must also be sent when nothing
follows. That made two stray packets replace each other's anchors for ever, which the property test found by hanging. The harness
now fails after 100 commits in a row.

A restart to just behind the stream looks like late packets, and lost up to 1 s. A late packet's timestamp is nearly always whole ptimes behind, and
a restart's rarely is. Any other packet is now a candidate for a restart.

## Faults from 100,000 seeds

A trace of each packet's verdict sorted the 32 seeds of 358a857 with late or lost packets or wrong timestamp steps into these kinds.

| Cause | Change |
|---|---|
| In a switchover after a recovery, the successor waited again for each leg's source, because the log gets the confirmation only at the next sweep | The final position carries it |
| A final position was ignored unless a periodic one had preceded it | It is accepted, but sets no limits |
| A waiting packet left by the fast path, so its wait never ended, and delayed the next digit or source | The fast path stays closed during a wait |
| A restart was taken for an earlier restart's candidate, which had the same sequence number | A candidate expires |
| A fast clock gained 80 ms in each of four corrections, on top of the leads of several takeovers | It is recognized at the second correction. The leads of takeovers whose packets are all lost still add up |
| Silence was counted at the clock rate of an anchor that had never been used | The rate of the last packet sent counts, if this relay knows it |
| A digit's first packet or its rest was dropped, or a merge lost the mapping | See the entries on digits and recovery |

The causes are inferred from the traces. The changes also alter the simulated traffic, so the old seeds no longer produce the same schedules, and their passing proves nothing.

A slow clock used to stay on the fast path until a report saw 120 ms of lag. The fast path now refuses short steps, using 12 spare bits of the clock rate, so
the relay takes over the timing at 60 ms. This is the suspected cause of the lab's steps of 102 to 149 ms; a unit test covers it, but the schedules were not run again.
