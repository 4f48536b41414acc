# Sources that outlast a pin or a relay

## Problem

`Stream` was written for engines, whose source ends with its pin. The sender of a bridged call is the other SBC: it keeps its SSRC and counters across a move, a re-pin and a takeover,
and its late packets and digits straddle all three. Of the 10 seeds in about 11,700 that failed in a stream, 9 did so in a bridged call.

## Options

| Option | Result |
|---|---|
| Keep the anchor across pins, by a token in the rule | Not built. `Rule` has no room for it, and release 0.2.0 would compare it with the pin |
| Adopt the anchor locally if the first packet continues it | Not built. A standby that had adopted it could resume below the uncommitted first packet of an active that had not. A transcoder that restarts a digit under the same counters would double it |
| **Use the ended anchor's offsets as evidence, and anchor anew as before** | Each case below has a test in `continuing_source_test.cpp` |

## Cases

The seeds are those of `29b58a5`.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 9449, 11448 | An interleaved digit waits 10 to 60 ms after a move | Its own sequence numbers step by two, which looked like a missing packet | The ended anchor shows that none is missing |
| 6365 | A digit just after a takeover is lost | A move lost its start, so it might have begun under the predecessor | Its counters follow audio that this relay has sent |
| 11633 | Old audio after two quick moves | The first packet had left before its anchor, which the second move canceled | That packet sets the sequence offset |
| 11201 | A digit behind the audio | A canceled proposal left the flag that describes the installed digit anchor changed | The cancellation restores it |
| 8035 | The same | A replaced active passed on the end of a digit after its successor had sent later audio | An inherited digit is dropped if its sequence number is behind |
| 11684 | Old audio from a replaced active | The check needed an older timestamp, and the sender's clock had stopped | An equal one counts |
| 6433 | A switchover loses a reordered packet | Both had been held for the whole wait, so the first did not wait for the second, which was next in the queue | A stream's first wait lasts at least 1 ms |
| None | A switchover cuts a digit | The successor replaced the anchor before it saw the digit | It keeps the inherited offset |

The 1 ms first applied to every new gap. That also delayed packets that had already waited behind another one.

## Not fixed

In seeds 5333 and 8499 a lossy link lost a switchover's final report, and then delivered an SBC's packet late or twice. The successor sent it, 20 to 40 ms behind its predecessor's last one.

| Option | Objection |
|---|---|
| Without the report, drop the held packets, as in a takeover | Every stream whose report is lost then loses one or two packets, to save a rare one from a misordered packet |
| The predecessor filters the SBCs' frames, as it does the engines' | It costs a cache miss per frame while it passes on the whole load, and drops a reordered packet whose successor still waits |
