# Memory that grew by 1 MiB per minute

## Problem

In ten minutes of `steady_state`, the active's resident set went from 204 to 214 MiB and the standbys' from 190 to 199, with a
constant number of calls. That is 9 bytes per call, which looked like a leak of one pointer.

## Cause

I ran 120,000 calls at 4,000 setups/s and 0.4% of the packet rate, with `MALLOC_CONF=stats_interval:500000000`, and compared
jemalloc's size classes over 330 s. Nothing leaked. Three bounded effects, each slow, added up to a line:

| Size class | Pages in use, early and late, MiB | Cause |
|---|---|---|
| 96 and 112 bytes | 11.3, 20.0 | A call's description was a separate string. When call numbers gained a digit, new descriptions moved to the next class. Hold times have a long tail, so nearly every page of the old class kept a survivor |
| 80 and 160 KiB | 21.6, 24.2 | Shards of the endpoint index doubled, although the number of calls was constant. Abseil marks erased entries, and grows a table that is over 25/32 full when the marks fill it |
| 384 to 1,280 bytes | 10.7, 12.0 | Log entries have any size, and each class keeps its own peak |

My first guesses were pages of the flow table's index that rotating slots touch, and the queue of released slots. Both are real, but
they take 4 bytes per slot and worker and 8 bytes per slot, and end once every slot has been used. The first row is not an artifact
of the lab: any client that numbers its calls does the same.

## Options

| Option | Result |
|---|---|
| Round descriptions up to a power of two | Not built: it only moves the boundary |
| Hold up to 152 bytes inside the rule | Chosen. Rules have one size, 448 bytes instead of 320 + 96, and a lookup has one cache miss less. Longer descriptions, as those of ng, are still separate, and can strand at most the pages that they once filled |
| An index that shifts entries back on erasure | Chosen. With one entry for an RTP and an RTCP port, the endpoint index also went from 23 to 4 MiB |
| Log payloads in blocks of 256 KiB | Chosen |

## Result

The same lab run, on a busy machine, resident MiB:

| Seconds | 45 | 75 | 135 | 195 | 255 | 315 |
|---|---|---|---|---|---|---|
| Active, before | 199.6 | 201.4 | 206.4 | 207.7 | 209.6 | 213.0 |
| Active, after | 182.9 | 186.6 | 186.1 | 186.0 | 186.8 | 186.3 |
| A standby, before | 183.6 | 185.6 | 190.8 | 192.4 | 194.5 | 196.0 |
| A standby, after | 172.0 | 174.9 | 174.7 | 174.7 | 175.2 | 174.9 |

Every slot has been used after about 70 s. Later in the second run, other work on the machine starved the lab, and two false re-pins and
five evictions raised the active to 203 MiB; the run ended before I could see how much of that is returned.

`tests/memory` replaces 850,000 calls under virtual time while identifiers get longer. The old code's heap grows by 27% there, and
the limit is 2%.

## Ten minutes at peak

The growth is smaller, but not gone. In three runs of `steady_state` the largest relay grew by 8 to 12 MiB after the first minute, by 0.3 MiB in the last, and ended
at 217.2 to 217.4 MiB. Equal end values suggest one structure that fills at a fixed rate.

Jemalloc's statistics could not show it, because nothing was being allocated. `/proc/PID/smaps`, once a minute, did:

| Growth | Structure | Fix (`425cae7`) |
|---|---|---|
| 114 KiB per minute and worker, exactly 4 bytes per call | The circular buffer of legs with a proposal. It nearly always holds a few, but its position passes through all 1.5 MiB in 13 minutes | A vector, which reuses its start |
| 644 KiB per worker, until the third minute | The flow table's index | Resident from the start |
| About 0.1 MiB per minute and worker, on standbys | Probably the event queue, which a standby uses slowly | Resident from the start, as is the command queue |

A test now counts a data plane's page faults while it replaces 300,000 legs.
