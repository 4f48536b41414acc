# The journal's size, and a restart of all relays

## Problem

With 120,000 ng calls, the journal had 105 to 175 MiB, and audio resumed 1.2 to 1.7 s after a restart of all relays. The targets are 50 MiB and 500 ms.
[journal-files.md](journal-files.md) has the earlier work, for HTTP calls. All figures are from a guest with 32 vCPUs that others shared.

## Size

A call with 4 formats takes about 860 bytes in a snapshot, and one with 10 formats about 1,200. Its two mappings have 200 of them, and the first offer 100 to 400.

| Option | Result |
|---|---|
| Drop the offer once it is answered | A retransmitted INVITE or 200 is rewritten from it; not built |
| Store the legs and the branch once instead of twice | 85 bytes, and another format of the dialogs; not built |
| LZ4 on chunks of 64 KiB | A ratio of 2.16, at 860 MB/s |
| Zstandard at level 1; 3 | 2.74 at 350 MB/s; no more than 2% better |
| **Zstandard at level -1** | 2.62 at 490 MB/s |
| Also each log entry | 2.4 at 150 MB/s, on the path of every commit and on all voters; not built |

The ratios are for a mix of both kinds of call. What remains is mostly hashes, tags and random counters. Only the journal is compressed, so a snapshot between voters is as before. Release 0.3.0 cannot read it, and a voter
therefore starts once its journal is intact, which needs feature level 2. The threshold for a compaction is half of the stored size, so at 2,000 setups/s one now runs every 5 s instead of every 12.
It takes 11% of the control thread meanwhile, and the same volume is written as before.

## Where a load's time goes

The first journal had 77 MB of snapshot and 119 MB of entries, from the lab's ramp. One relay loaded it in 1,080 ms. Of the control thread's time, the kernel took 35%, mostly for page faults and for starting 760 threads.
The checksums took 8%. All entries of a compaction precede the snapshot's end, and were applied in one step of over 300 ms. The relay then counted as stalled, and the group handed over to another that was no further.

| Change | Effect |
|---|---|
| Checksums on four threads | 97 to 18 ms of the control thread, with the smaller file |
| The decoder's threads also allocate and fill each new rule's legs and call; five threads, and larger tasks | The kernel's part fell from 450 to 140 ms, with the smaller file |
| Entries are applied in steps of 256 KiB | No stall, and no handover |
| The check before the load leaves the file mapped | About 30 ms |
| Huge pages for the heap; not kept | 1,200 to 1,000 ms before these changes, and 630 to 790 ms after them. A guest's first touch of 2 MiB is expensive |

I did not measure the first two apart. A journal of 48 MB of snapshot and 38 MB of entries, from 2,000 ng setups/s, then took 490 to 680 ms:

| Work of the control thread | ms, of 640 |
|---|---|
| Inserting rules, endpoints and tombstones, and replaying the churn | 400 |
| Passing a command per leg and per mapping to the workers | 130 |
| Reading the file, and copying entries into the log | 110 |

The process needs another 60 to 90 ms before that. The limit, if only the decoding were left and five threads shared it, is about 170 ms.

## A wrong scenario

To spare the machine, the ng scenario first had most calls at a tenth of the packet rate. Audio then did not resume for seconds: the log showed 300,000 mappings per second, hardly any of them twice, from two saturated workers.
By the code, a stream that sends every 200 ms cannot show that it continues, and waits for a new anchor. The scenario now has the real rate, but a restart with mostly sparse streams remains a hard case.

## What stands in the way

With 120,000 ng calls at the real rate and 2,000 setups/s, the active loaded its journal in 651 ms, and the last stream resumed 0.99 s after the restart, in one run. That was before the file stayed mapped,
and before the workers became cheaper; they were saturated for the next seconds. One thread still inserts every rule and passes every leg to the workers, and no function has 10% of its time.
Reaching 500 ms needs a table whose indexes several threads can fill, or workers that read their legs from the decoder.

A snapshot is below 50 MiB, but the journal is not while calls change: at 2,000 setups/s it had 82 to 94 MiB.

Prefetching a few commands ahead, instead of in groups of 48, showed no gain while compilers ran: 600 to 800 ms against 490 to 680. The commit "Prefetch a few commands and requests ahead instead of whole batches" has it,
and the next one removes it. Its part for requests was never timed, and is the next thing to try at 50,000 setups/s.
