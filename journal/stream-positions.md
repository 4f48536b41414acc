# Stream positions

## The problem

When relay and engine died together, the new source started above the committed window: a step of about 520 sequence numbers and
140 ms. A receiver plays by timestamp, so GStreamer played a 44 ms gap as 182 ms. Once the lab measured gaps by timestamp,
`pocatel_full_rate` showed 202 ms even for a relay crash alone, from the few streams whose source changed during the outage.

## Options

Only the last was built. The others were calculated for 240,000 streams.

| Option | Objection |
|---|---|
| A committed window of 12 packets | A commit at each start and end of a talkspurt: about 240,000 per second |
| Positions in the log every 100 ms | 2.4 M updates per second through the control thread, and each must reach an engine too |
| Positions as unbinding hints | A burst after the last hint makes the successor step back |
| Acknowledged positions | A lossy link to one standby would stop media |
| Always start above the bound, and replicate no offsets | Every takeover would show about 17 lost packets on every stream |
| Positions that bind the active and expire | Chosen. No acknowledgement is needed: the successor can tell from the time whether its copy still held |

The lifetime is 250 ms. Audio with an interleaved digit sends twice its nominal rate, which in that time is 12 packets and two more
end packets, just inside the window of 16. A commit cancels the reports and carries a position of its own. Without that, each
stream would have no position for up to 100 ms after each anchor.

A window of 10 ms leaves no room for the 50 ms that the checkpoint allows for clock error. The standbys therefore request the reports,
and each batch returns the request's time with the active's clock at its arrival. That is an upper bound whatever the delay.

## Results

| | Before | After |
|---|---|---|
| Joint crash, 32 calls, reference engine and rtpengine: largest sequence step | 529, 527 | At most 25 |
| The same: GStreamer's silence beyond the wire's | About 140 ms, in an earlier run | 2 ms, 1 ms |
| `pocatel_full_rate`, relay crash: step, lead, worst gap | 525, 172 ms, 202 ms | 18, 13 ms, 27 ms |

These are single runs on a shared machine, and the gap also includes the change to voters. In a profile with 120,000 legs the
reports took about 0.13 cores on the active, a third of it for SipHash, and 0.04 on a standby. A leg grew from 448 to 832 bytes,
together with the reordering and digit state: 44 MiB at 120,000 legs.

A recovery activates the workers about 600 ms after the election. Evaluating the window at the election removes its lead, and also
replaced the fence time that the workers had shared.

## Wrong guesses

- That a new active may trust the first packet of the anchored source. With irregular senders, 86 of 1,500 simulation seeds failed, and the
  differential test saw steps of -1. The first packet had been overtaken, or its sender had stepped back by 45 or stopped its clock during
  the outage. That packet is now compared with the reported one. Without a report, every stream that has paused since its last commit
  needs a new anchor. That makes a recovery with silence suppression slower, which was not measured.
- That a bound is enough for a switchover. About 10% of the reordering streams lost a packet, because the successor took the later of two
  for the first. The previous active now reports the exact last packet, and its sequence offset: with the committed one, the unused
  reservation for inserted digits looked like a gap, and the stream waited 60 ms.
- That the frames in a new active's queue are new. A relay that was frozen still holds frames from before another relay's epoch, and
  sent them again. It now drops them by their arrival time.
- That a committed anchor has been used. One that changed the clock rate just before a takeover made the successor count the outage at
  48 kHz for a receiver at 8 kHz. Such an anchor is now provisional until a packet has been sent under it.
