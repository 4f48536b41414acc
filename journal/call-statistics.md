# Call statistics

## The problem

A call of 340 packets reported 40 in its `delete` after a takeover, with no warning, because each relay counted for itself. And a call with 10% loss toward its phone
showed a loss of 0, because the relay measured only what it received.

## Totals

| Option | Objection |
|---|---|
| Report since when the counts apply | Honest, but billing and quality records want the call's total |
| In the log | 2.4 M updates per second at the peak |
| In each position report | 20 bytes per leg instead of 28, but a leg that has sent nothing to its SBC has no position, and release 0.2.0 refuses a longer report, which would enlarge its sequence steps during an upgrade |
| Once per second | A tenth of the traffic, but a crash would omit up to 50 packets |
| Derived from the sequence numbers | It cannot tell the packets that the predecessor forwarded from those lost in the outage |
| A message of its own, in the same sweep | Chosen. It needs no feature level: an older standby drops it, and counts it as `not_authenticated` |

Totals only grow, so a standby keeps the higher ones, and the message needs no epoch. It names the leg's SSRC, because a late one could otherwise reach the slot's next call.
At first unchanged totals were repeated only once per second, to spare silent legs. An independent test then restarted both standbys and crashed the active at once, and a held call's
totals were 0. They are now sent in every round.

A relay that has inherited counts has no sequence number to compare with, so the packets lost in the outage are not counted as the SBC's loss.

## Loss toward the SBC

Only the SBC knows it. Its report block has the cumulative loss, and the highest sequence number, whose cycles count from the SBC's own first packet. The relay uses the low 16 bits
and its own extended number to get the packets expected. Dividing by the packets sent would be wrong for loss before the relay, which the SBC counts and the relay never sent.
The same test showed that a new active ignored reports until it had sent a packet; the initial sequence number is committed, so it need not.
At first the report was not replicated, because the next one replaces it whole. But a call may end before that, so it now travels with the leg's [quality](call-records.md).

**Tests.** `PositionExchangeTest` (the four on totals), `ForwardingTest.KeepsWhatTheSbcReportsOfTheRtpToIt`, `test_statistics_survive_a_switchover_and_a_takeover`.
