# RTP continuity

## The problem

A standby must continue every stream without per-packet replication, which would be 6 M updates/s at peak. Committed
anchors solve the case in which only the relay changes. If the source changes too, the new active needs an upper bound
on what was sent, and that bound must be fewer than 3,000 packets and 500 ms above the truth.

## Bounding the position

The first three options were calculated, not built.

| Option | Commits/s at 120,000 streams | Verdict |
|---|---|---|
| Bound by ptime: at most 50 packets/s since the anchor | 0 | A silent stream is 3,000 below the bound after 60 s |
| Reserve 2,000 sequence numbers at a time | 3,000 | More log entries than setups, for ever |
| Nominal rate, renewed when the stream is 300 behind | 0 at full rate; 20,000 when slow or on hold | The idle case is the most expensive |
| Position and measured rate (built) | 0 once the rate is known | Chosen |

In the tests, a 20 ms stream needs only its anchor for an hour. Streams at 10, 30, 400 and 4,000 ms per packet, all
signaled as 20 ms, need at most two checkpoints in an hour.

Details that the first sketch lacked:

- While a checkpoint is pending, a standby may or may not have it. Packets must satisfy both bands.
- A stall makes all streams lag at once. Reacting per packet would commit 120,000 checkpoints down and as many up
  again. So only lead is checked per packet; lag must be seen by two sweeps, on different packets.
- A stream that is silent after a takeover has a band that keeps moving. Checkpointing its top would add 512 at each
  takeover. The new active commits the same center with rate 0 instead: after 20 takeovers the step is still below 600.
- The bound is evaluated at the activation time, not when the new source appears, since no earlier active sends later.

## Digits on a second SSRC

Merging two inputs breaks the constant sequence offset: each event packet shifts the audio by one. Committing each
shift would be per-packet replication. Instead one commit per digit raises the offset by 64, and the active uses a lower
one until the reservation is spent. The SBC sees no gap, and a new active can only step forward. Treating every event
of an unanchored source this way also removed the need to anchor on an event, whose timestamp lags real time.

## What testing found

- The table of 338 combinations of re-pin and takeover instants within a digit showed that a digit starting exactly at a
  joint failure was dropped whole. A packet with the marker and one ptime of duration is now always accepted. The test
  also expected every event packet to survive a re-pin followed by a takeover. That expectation was wrong: the
  timestamp is then unknown, so the rest is dropped, and the digit is still heard once.
- The property test found that the hold time adds directly to the timestamp error. The limit went from 500 to 300 ms.
- It then found an error of 510 ms after three takeovers with only digits in between. Each must start 190 ms above
  what the previous one may have sent. This is not fixed: a narrower band only moves the limit to four. The property
  now states two takeovers between audio packets, and docs/media.md lists the limit. 50,000 schedules pass.
- A wrong guess: that the first packet a new active sees cannot be late, since late packets go to the old MAC. The
  cluster simulation disproved it twice. In a switchover the old active passed on duplicates; it now filters them with
  its own state. And a relay that was active again within 200 ms released frames held from its earlier epoch (2 of 1,500
  seeds). An engine packet of an older epoch is now accepted only from a peer, after a handover.

## More seeds, and a review

- An independent review found that the rule for split digits had exempted the audio's own source, whose late first packet then repeated the digit. It is now exempt only if the anchor maps that digit.
- Seed 21007: a digit on a second SSRC arrived 1 ms late, so its timestamp was seven ticks ahead of the next audio packet. That forced a new anchor, after which the digit's continuation was behind the audio and was dropped.
  Elapsed time is now rounded down to whole ptimes for an inserted digit.
- Seed 19250: a resumed engine sent 2 s of backlog in one burst, and the network delayed a third of it by 40 ms. Those packets were over 100 behind, so two of them confirmed a restart, and a digit was repeated.
  My first fix covered only events, and two audio packets then did the same. The second ignored recent counters for 75 ms, which cost a real restart three more packets. The rule now applies only just after stale audio was dropped.
- Seed 22929: relay and engine changed within the millisecond in which a digit began. The digit then seemed no older than the new anchor, and was mapped again. Without its first packet, it must now be younger.
