# Digits

## The problem

| Input | Heard | Cause |
|---|---|---|
| `#` across an engine crash, then `0123456789` | `#` | See below |
| `12` on the second of two event types | `1111111122222222` | The relay knew one type, and gave the "audio" whose timestamp stood still an anchor per packet |
| SIPp's captures for `321` and `911` | `31`, `91` | Sequence numbers that step back counted as late, however long the pause |

I expected the first to come from the six-state record of a split digit. It still failed after that was gone. A trace of the relay's input showed
that rtpengine 10.5 delivered each digit one digit late, behind later audio. If a session's first packets are events, as after a re-pin during
a digit, its later events pass a sequencer that the audio bypasses, and wait there for ten more packets. The agent now hides the event type
from rtpengine unless it transcodes. The relay also inserts a digit that audio has overtaken as a whole; by itself that cannot recover the last one.

## One principle

| Rule | Objection |
|---|---|
| Send only digits whose start arrives, unless the source is established | Not built. It loses the first digit on a second SSRC if one packet is lost, and cuts a digit at each drain |
| Equal codes that overlap in time are one digit | Not built. A stall delays the rest of a digit by any time |
| Another source can only supply a part that a recent digit lacks | Chosen |

`DigitMapper` keeps the last two digits and classifies each packet by itself. A packet that it drops as late changes no state, so the worst
that memory can do to a later digit is to drop first packets which the following ones make redundant.

Arrival times decide what counters cannot. A start with the same counters is a duplicate within 200 ms of the digit's first packet, and a replay after that.

## What testing found

- A digit that a new active inherited has no start there, so the next source's digit lost its first packets: 3 of 400 simulation seeds. A digit
  whose timestamp comes from the committed mapping now counts as complete.
- A committed timestamp that audio had overtaken stayed in the mapping while the digit used another, and a takeover then doubled the digit: 2 of 600.
- A transcoding rtpengine gives a repeated end packet a timestamp one ptime later. That doubled a digit on 45 streams in 40 runs of the differential test.
- After a 250 ms outage, the end of a second equal digit extended the first. A part that does not overlap its digit in time is now dropped.

## Keys, and waiting instead of guessing

Five faults remained, each from judging one packet by its timing: a reordered backlog doubled a digit, a replay merged with a digit that had lost its end,
a digit lost its first packets after one without a start, a segment got a marker after a takeover, and a digit without its marker merged with an equal one without its end.

Two designs were compared with release 0.2.0 on 100,000 random calls of four digits. Each call drew loss, bursts of loss, duplicates and reordering of up to 300 ms,
stalls of up to 700 ms, changes of SSRC, re-pins and takeovers. The table counts the digits whose result differs from that release's, which doubled 576 and lost 7,645.

| Design | Lines | Newly doubled | Newly lost | No longer doubled | No longer lost |
|---|---|---|---|---|---|
| Release 0.2.0 | 252 | | | | |
| Keys alone: another key with a marker is always a new digit | 116, before formatting | 2,372 | 922 | 76 | 677 |
| Keys, an alias, and a wait for undecided packets (chosen) | 208 | 3 | 34 | 15 | 118 |

Keys alone is what an RFC 4733 receiver does, and it is much shorter. But the relay joins sources that the receiver would have kept apart, so a digit that is split
over two SSRCs was heard twice whenever its first part was late. A doubled digit is a wrong answer, so the shorter file lost.

The late start of a split digit and the start of the next equal digit are identical packets. The old code dropped both, and the short design sends both. They differ only
afterward: the source of a late part has been replaced, so it sends nothing beyond that part. The packet therefore waits up to 150 ms, and is sent if its key goes on.
The same rule separates a new digit without its marker from a late middle part.

What the comparison found:

- A replay cannot be accepted at its marker if the digit has no end: a late copy of that packet during a stall is the same. That caused five of the eight new doublings that were traced. The replay now starts when it repeats
  the digit's latest packet too. One of the three doublings that remain had late copies of both; in the other two, an earlier late packet had already been taken for a digit.
- Remembering an undecided packet by its SSRC doubled digits, because the digit's own rest can come from that SSRC. It is remembered by its key.
- A whole key did not fit into a leg, and I assumed that the timestamp alone would identify one. The simulation, whose sources start just below the wrap, lost a digit in seed 79. A hash of both is stored.
- Deriving the source of a missing start from the current anchor, without state, doubled a digit when the source changed again during the wait. The digit stores it, as before.
- A waiting packet is classified again, and by then another digit may have started. It is then dropped.
- Of the newly lost digits that were traced, most were still waiting when a takeover came, or followed a digit that a takeover had cut.

The relay used to add a marker to any inserted digit that lacked one. After a takeover it cannot know that such a packet starts a segment, so it now only replaces a marker that it may have dropped.
