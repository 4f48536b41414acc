# New calls in a takeover

## Problem

At 2,000 setups/s, about every second takeover had a worst gap of 62 ms, while every established stream resumed with a gap of 23 to 40 ms. The late streams were those of calls
that had started within about 20 ms of the crash.

A new leg sent its first audio under a [local anchor](local-anchors.md). A successor that lacked the anchor could not know whether a packet had been overtaken by one that its predecessor had
sent. So it dropped 45 ms of every leg without an anchor, although nearly all of them had sent nothing.

## Options

| Option | Result |
|---|---|
| Tell the standbys about the anchor at once | Rejected without a test. The message can be lost, or still be on its way, so its absence proves nothing |
| Hold the first packet on the successor instead of dropping it | The delay is the same gap |
| Let the first packet always wait for the commit, and mark that in the leg's first window | A cut media link had gaps of 46, 40 and 35 ms instead of 62. But a new call had no audio during a stall of the control thread, and `NewCallHasAudioWhileTheControlThreadIsStalled` failed with 90 ms. It is the commit "Let a new leg's first packet always wait for its anchor", which the next one reverts |
| Announce the use of local anchors in the lease requests | Sound, but it changes the vote protocol and its model. Not built |
| **Wait for the commit unless the control thread has stalled, and let the successor rule that out from the log** | Chosen |

## How it works

The active sends audio of a leg without a committed anchor only while its control thread has made no progress for 30 ms. That is checked for each packet, so such audio ends with the stall, and
the successor need not know when the anchor would have committed.

Each log entry has its time. If the successor's entries show no interval of 30 ms in their last 60 ms, and it was elected within 30 ms of the last ones, then no such audio was sent. An ordinary
election takes 15 to 18 ms. It uses the bound on the predecessor's clock that it already has for the positions. In every other case it drops 45 ms as before: after a stall, with a long lease, after a recovery,
after two takeovers in a row, in a group with few entries, and below feature level 2. No message or format has changed.

30 ms lies between an election and the 40 ms within which the test of a stalled thread expects audio.

## Result

12,000 calls and 2,000 setups/s on eight cores, five crashes of the active in one run each. Worst gaps in ms:

| Before | After |
|---|---|
| 42, 62, 30, 29, 62 | 22, 22, 23, 22, 22 |

**Cost.** A leg's first packet waits for the next probe round and a commit, 1 to 3 ms, as in release 0.2.0. No disk is involved. It also waits while a failed follower blocks the commits, as a change of source does.

**What remains.** A stream that was re-pinned less than about 200 ms before a takeover, or has been silent since its re-pin, still loses 45 ms.
