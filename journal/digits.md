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
