# The gap after an engine crash

## Problem

At the peak the worst gap was 80 to 88 ms, against a limit of 75 and a goal of 50. Packets toward a dead engine are lost, so that
direction's gap is a multiple of the ptime: 40 ms if the flow table changes within 40 ms of the crash, else 60. Toward the SBC, the
gap ends when the last anchor is installed. [Detection](engine-health.md) takes 27 to 30 ms, which leaves 10 ms for the flow table
and 20 ms for the anchors of 6,000 calls.

All figures are from the segment port on a 32-vCPU virtual machine shared with compilers and other labs. Runs in which the host
withheld so much CPU time that the lab lost packets without a fault had gaps of 67 ms to over 1 s.

## Timeline

From temporary log lines, in ms after detection. The first column is one crash, the others are ranges of three.

| Done | At first | Runs, prefetching, encoding in place | And overlapping |
|---|---|---|---|
| Plan | 1.4 | 0.6 | 0.6 to 0.7 |
| Rule table | 5.7 | 2.5 to 4.1 | 2.5 to 2.9 |
| Sessions encoded | 11.4 | 5.1 to 7.2 | 5.0 to 5.9 |
| Commit | 12.9 | 6.8 to 9.2 | 5.2 to 6.2 |
| Flow table | 14.3 | 8.8 to 12.7 | 6.4 to 9.0 |
| Sessions at the engines | 16.6 | 11.2 to 17.0 | 10.2 to 16.7 |
| Anchors installed | 31.2 | 27.9 to 33.2 | 19.4 to 31.1 |
| Load | Full rate, 4 workers | 6,000 calls at full rate, 1 worker | The same, 3 workers |

- **The work was cache misses**: 0.7 us per call to change a pin and 0.9 us to encode a session. Loops now prefetch. Sessions and
  log commands pass through one reused protobuf object each, since concatenated messages parse as one.
- **One worker of four did everything.** Setups went round 20 engines and slots went round 4 workers, so all of an engine's calls had
  the same worker. [Placing calls in runs](setup-path.md) ended that by accident.
- **Overlapping.** Sessions are encoded while the standbys confirm, which saves 1.5 ms. A standby also used to apply the re-pin when
  the first anchors arrived, and confirmed those only afterwards; it now learns of that commit at once.
- **Smaller batches were not built.** Each costs a write to every survivor, 1.5 ms in all, and the first batch's anchors would delay
  the last one's flow table, which has the harder deadline.

Of the 10 ms that anchors take, the control thread computes for 2 ms. The rest is five thread hops and the engines' 1 ms tick.

## Result

At 12 M packets/s, in the runs whose loss outside the faults stayed below 1e-5, seven crashes had worst gaps of 47, 54, 57, 58, 62, 63 and
70 ms. That is within the limit and misses the goal. Before the changes of this page, a run on a nearly idle machine had 62, 62 and
61 ms, so the timeline shows their gain more clearly than the gap does. Draining an engine of 5,973 calls gave 5.6 ms.

## Sessions prepared in advance

Commit 10276d5 gives each call a second engine that holds the parsed session, so that a re-pin sends only tokens. Reference engine,
120,000 calls of which 6,000 at full rate, alternating, three seeds:

| | On demand | Prepared |
|---|---|---|
| Worst gap, ms | 60, 51, 47 | 66, 60, 51 |
| Commit, ms after detection | 6.2, 5.2, 5.9 | 6.0, 5.4, 6.1 |
| Sessions at the engines, ms after detection | 16.7, 10.2, 11.7 | 11.8, 8.1, 9.0 |
| Active relay, MiB | 203, 202, 202 | 210, 208, 210 |

Sessions arrive 2 to 5 ms sooner, but the gap did not improve: this engine starts a session in about 3 us, and detection and anchors
remain. The cost is twice the session messages and a second copy of every description on the engines. It takes no capacity
beyond the reserve. It was removed. rtpengine is the opposite case, as its sessions take nearly all of the time; its
[agent](agent.md) prepares them without the relay's help.

## Engines that fail with the active

In `fleet.toml` the new active of a group with 329,000 calls re-pinned them after 150 ms. That is the maximum timeout, so I
suspected the rule for a silent majority. The timeout was in fact 27 ms: reconciling every engine's inventory, at one cache miss per
call, stretched nine probe rounds over 122 ms. With prefetching, the re-pin came after 100 ms and the gap fell from 254 to 200 ms
(one run each).

Later, on one group of 329,000 calls and 60 engines of which two died with the active (8 shared cores, ms):

| Code | Takeover to `engine_down` | To the last pin's commit | Worst gap |
|---|---|---|---|
| Rounds only, one entry | 60 | 60 | 118 |
| Silence by the clock until the first reply; batches; activation delayed by 26 ms | 37 | 105 | 161 |
| And few unreconciled targets; no other activation during the re-pin | 33, 39 | 69, 58 | 119, 105 |

The first row used UDP and the others shared memory. Detection alone gained nothing: an engine gets no session before its inventory is reconciled, or
stale sessions could overfill it, and 58 inventories take 50 ms wherever they fall. The re-pin now fills about a dozen engines instead.

## Letting other calls overtake

In [random schedule 45](random-schedules.md), anchors of unaffected calls waited 119 ms behind a re-pin of 17,400 legs. The log, the standbys and
the workers' queues are all first-in first-out, and the log must be. So nothing overtakes inside them: the bulk waits outside, and enters in
batches under a window that a data plane barrier reopens. A batch goes to few engines, which avoids the writes that ruled batches out above.

That incident alone, on 8 shared cores, one run each, from temporary log lines:

| | 14,000 legs per 30 ms | Batches of 1,024, window of 4,096 |
|---|---|---|
| Longest wait of another call's anchor, ms | 30.6 | 8.8 |
| Longest iteration of the control thread, ms | 11.9 | 2.0 |
| Worst gap of a re-pinned stream, ms | 104 | 92 |

At the peak (12 M packets/s, three crashes per run, shared machine), the batches first cost time:

| Variant | First to last commit of pins, ms | Worst gaps, ms |
|---|---|---|
| Pins and anchors in each batch (facfc82), UDP | 13, 16 | 62, 62, 61 |
| Pins first (8cd83d5), UDP | 9, 8, 11 | 62, 49, 62 |
| The same, shared memory | 9, 8, 9, 9, 9, 11 | 43, 43, 45, 61, 47, 61 |
| With 6 MiB of the heap kept resident | 9, 9, 10, 7, 9, 11 | 47, 61, 46, 43, 42, 61 |
| Batches of 2,048, window of 8,192 (fda67c6); both runs had stalls of 40 ms | 6, 10, 8, 6, 10, 8 | 48, 83, 51, 62, 61, 60 |
| **The same, without the log lines** | | 46, 46, 61, 42, 45, 45, 42, 61, 47 |
| Alternating with that: a first batch of 8,192 (1ef723c, removed) | | 47, 46, 49, 51, 69, 51, 46, 46, 45 |

A first re-pin takes about 1,000 page faults on the control thread, and I expected them to be half of its time. Touching free memory every
100 ms halved them and gained nothing, so that experiment was never committed.

The goal of 50 ms is still missed whenever the flow table changes later than 40 ms after the crash. Schedule 45 passed twice, with worst
unaffected gaps of 50 and 43 ms, but this machine passes it with the old code too (58 ms).

## Taking both deadlines away

Timestamps on the control thread, shared machine: the last batch of pins commits 12 to 18 ms after detection, and the anchors take about 10 ms more.
Tuning had not moved either enough, so both waits were changed instead.

**Toward the engine, hold instead of losing.** From the first batch of a re-pin, workers hold the RTP of a silent, down engine with its leg, and the leg's
new pin releases it. A pin that is 2 ms late then costs 2 ms instead of 20. Holding is always safe, so the command needs no commit. A call that does not move gets its frames
15 ms after the last batch. Holding from the first suspicion was not built: it would save a packet, but the gap ends only when the session exists, and every
false suspicion would delay audio.

**Toward the SBC, send the first packet before its anchor commits.** The design forbids that, because a standby without the anchor could resume the
previous source and reuse sequence numbers. After a re-pin it cannot: the pin is committed, so that source is dead for every relay. A standby without
the anchor starts above the band, and the packet is sent only if it is inside it. Later packets wait as before, and the commit has a ptime to finish.
A source change under one pin still waits. The cost is that a takeover within those 10 ms shows the SBC a sequence step, as it did before.

A review found what I had missed. A canceled switchover repeated only the proposals of legs that held a frame. This leg holds none, so it stayed silent
for 1.9 s. Thirty thousand simulation seeds had not shown that. The hold's first version also dropped frames at its limit, and had one deadline for all engines.
The same review found an older defect: a digit was heard twice if the new engine had the old one's SSRC. Each has a unit test.

**The allocator.** In one of three profiled re-pins, jemalloc spent about 6 ms in `madvise` on the control thread. It now does that on a background thread.

Quiet machine, 12 M packets/s, `b9dee9c` with each change disabled in turn; three alternating runs of three crashes:

| Variant | Worst gaps, ms |
|---|---|
| None of them | 63, 62, 61; 61, 42, 61; 60, 43, 61 |
| Only the early first packet | 62, 61, 61; 43, 43, 60; 62, 60, 61 |
| Only the hold | 50, 52, 51; 51, 52, 50; 50, 49, 50 |
| Both | 45, 50, 43; 50, 42, 46; 44, 45, 43 |
| **Both, and the background thread** | 45, 42, 44; 44, 45, 48; 44, 43, 44 |

The floor is now 40 ms: a stream whose packet is due just after the crash loses two before detection.
