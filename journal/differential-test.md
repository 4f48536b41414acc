# The differential test against rtpengine

## Problem

The lab's streams were regular, so calls that work through a plain rtpengine could fail behind Pomona unnoticed.

## Design

| Question | Options | Chosen |
|---|---|---|
| What must arrive? | Everything sent; or what rtpengine delivers | The second, so that the generator may send anything. rtpengine delivers nothing on some calls, so the test also checks P4, doubled digits and unsent content on their own |
| How is audio recognized after G.711 transcoding? | Compare both outputs' bytes; or tag the audio | An 80-bit tag in the sign bits of each 10 ms. It survives both laws and repacketizing. Other transcoded audio is only counted |
| How is one key press told from a repeat? | Its timestamp; or a tag | The volume field numbers them, because the relay rewrites timestamps |

Both paths run at once, with 30 calls each, so a seed takes 5 s. Endpoints follow the SDP that each path returns.

## Results

On a shared machine, with both engine types. The test's own corrections, below, fall between the rows.

| Version | Seeds | Streams that differ |
|---|---|---|
| `fba855c`, with the final test | 0 to 3 | 246 of 480 |
| With reordering, the digit mapper and formats per direction | 0 and 1 | 16 of 240 |
| With consecutive sequence numbers toward rtpengine's transcoder | 0 to 21 | 60 of 2,640 |
| With the last four fixes below | 0 to 15 | 10 of 1,920 |

| Difference | Cause | Outcome |
|---|---|---|
| Audio lost before each digit if the ptimes differ | Needless repacketizing | Fixed: [ng-dialogs.md](ng-dialogs.md) |
| 10 to 40% lost in transcoded calls with 10% loss | rtpengine holds 10 packets after a gap, and the relay dropped the burst | Fixed in the agent |
| A backward sequence step, against P4 | The first packet after a takeover was late or a duplicate | Fixed |
| Doubled digits in transcoded calls | rtpengine gives a late end packet a later timestamp | Mostly fixed |
| Up to 1 s lost after a small backward restart of the counters | Taken for late packets | Mostly fixed |
| The first packet of restarted counters lost | An older packet arrived before the second | Fixed |
| 32 of 80 packets lost in a transcoded call with silence (call 522) | rtpengine itself pauses, and then sends audio over 300 ms late | Kept. Allowing 450 ms broke the 500 ms bound on timestamp steps |

Still open, with call N in seed N / 30: calls 141, 144 and 316 lose audio after a restart of the counters; 85 and 370 have a
doubled digit, and 182 and 449 two digits with one timestamp. Their causes are not established.

## Mistakes in the test

- An empty `to-tag` or `via-branch` made rtpengine change its port at the answer. I first blamed port latching.
- It blamed the relay for packets that rtpengine's threads had reordered at the start of a source, and for a swapped pair just
  after an outage. In both cases nothing shows the relay that a packet is missing.
- Two transcoders that started at different packets keep different remainders, so the last packets before a digit or a
  source change are not compared.

## A restart behind a loss

Seed 0 failed in one of four runs of the whole suite, by one G.729 packet. The sender had stalled, so a packet that followed a lost one
and the first two of restarted counters arrived within 7 ms. The first waited for its predecessor, the other two confirmed each other and got
a new anchor, and the first was then late. A new SSRC already queued behind a waiting packet; restarted counters now do too.
`RestartedCountersDoNotOvertakeAPacketThatWaitsForALostOne` fails without that.
