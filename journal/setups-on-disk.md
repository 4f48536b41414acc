# Setups with the journals on a disk

## Problem

Each response now waits for a sync, and a carrier's calls come over ng. The lab had neither, so no figure covered them. The targets are a p99 of 5 ms at 2,000 setups/s, and 20 ms at 50,000.

All runs have 120,000 calls at 2% of the packet rate, on the segment, on a guest with 32 vCPUs. The five voters share one virtual disk, with ext4 mounted with `discard`.
An ng setup is an `offer` and its `answer`, from the first's scheduled time to the second's reply, and endpoints are reused first in, first out. Each row is one run of 5 to 12 s unless it says otherwise.

## The lab's ng calls

| Question | Options | Choice |
|---|---|---|
| Where the proxy is | A host of its own needs another port, veth and fault target on each network. The SBC's port has all of these | The SBC's queue 0, which also gets the fragments of a `delete`'s reply. Its thread wakes for a request, and polls every 0.2 ms for a reply |
| How the verdict learns the first engine | No reply to `offer` or `answer` names it. After the answer, a `query` could name the engine of a re-pin, and hide the fault before it | The `query` that the Kamailio script sends for a 180, for calls on engines only |
| How it learns the SSRCs | ng names none | The final HTTP read. The SBC compares them with what it has received |
| How the reference engine learns the call's profile | ng has no `engine_parameters` | The Call-ID |
| Retries | Kamailio repeats every 20 ms, but has one request outstanding per worker. The lab's open loop has thousands after a second of outage | Four at 20 ms, then every 250 ms |

The first runs had a median of 110 ms. The reply to a `delete` does not wait for the drain, so an SBC that reuses its last port first makes nearly every setup wait for it.
That is the product's documented behavior, and the fault scenarios keep it, because it is the harder case for misdelivery.

## The limit

Five threads that each append 1.5 KB to a file of their own and sync it, while compilers ran on other cores:

| Method | p50, ms | p99, ms |
|---|---|---|
| Append, and overwrite the preamble, as the journal does | 0.81 | 5.0 |
| Append only | 0.68 | 4.3 |
| Into blocks from `fallocate` | 0.70 | 5.7 |
| Into zeroed blocks, with the preamble | 0.70 | 5.4 |
| Into zeroed blocks, without it | 0.41 | 3.4 |
| The same with `O_DIRECT` and `O_DSYNC` | 0.50 | 4.3 |

Zeroing doubles the writes, and the preamble is what tells damage from a torn write, so I kept the method. In the lab, a sync took 0.5 to 0.9 ms, with a p99 of 1.5 to 2.5 ms. A request waits for half
a running sync and its own, and for about six wake-ups of 0.05 to 0.1 ms. That is a median of about 1.5 ms for a direct HTTP call. A call on an engine has a second commit, and an ng setup has two commands, each of which
crosses the batched segment twice, at 1 to 1.5 ms per round trip. So the limits are about 2 ms and 5.5 ms at the median, and **5 ms at the p99 is below this lab's limit for ng**.

## 2,000 setups/s

| Step | HTTP p50; p99, ms | ng p50; p99, ms | Steal |
|---|---|---|---|
| Before | 3.9; 70, and 2.7; 19 | 13.9; 70, and 13.4; 164 | 3% |
| No polling; compressed snapshots; no sync of the next file between two of the current one; the replaced copy is closed on another thread | 2.3; 21 | 9.8; 77 | 0.5% |
| The replaced copy is freed in steps; the barrier passes during the sync | 2.1; 41 | 8.5; 14.4 | 0.2% |
| Requests during a sync share a message | 2.4; 7.4 | 8.1; 13.1 | 0.2% |

**The tail was the end of each compaction.** I expected the second sync and the `close` on the copier's thread to be the cause, and the second row shows that they were not.
A trace of `fdatasync` and of block requests did: when the five replaced copies were freed, the file system discarded 550 to 1,000 MB, and every sync took up to 120 ms. All voters compact at about the same time,
because they have the same log, so on separate disks a majority would still stall together. The copy is now truncated in at most 128 steps of 15 ms. Overwriting the old copy in place would free nothing, but its stale records have valid checksums.
The HTTP run of the third row had four spikes of 36 to 83 ms, which I did not trace.

**The active's control thread was saturated without polling,** at 0.94 cores for 2,000 ng setups/s:

| Work | Share |
|---|---|
| Sending each entry to four voters, their confirmations, the journal's writes and the waits between these | 46% |
| ng commands that run inline, and waking the ng threads | 20% |
| Executing requests | 12% |
| Compaction | 11% |
| Mappings | 3% |

A request takes ten times as long there as in a loop, since the thread's caches are cold after each system call. So the number of messages matters more than their size.

| Option | Result |
|---|---|
| Delay the log entry | A snapshot needs a table that has exactly the appended entries; not built |
| Leave requests in their queue | An ng command's read would wait too; not built |
| **Append at once, and delay the message until the previous one is synced, for at most 1 ms** | Entries with an urgent anchor, a re-pin or no response never wait |

| Control threads, cores: active; standby; witness | HTTP | ng |
|---|---|---|
| With polling | 0.91; 0.91; 0.33 | 0.93; 0.91; 0.37 |
| Without | 0.76; 0.36; 0.30 | 0.95; 0.38; 0.32 |
| And shared messages | 0.67; 0.31; 0.25 | 0.87; 0.36; 0.30 |

Shared messages add 0.25 ms to the median of HTTP, and take 0.4 ms off that of ng. The gain is smaller than I had hoped, because a busy thread had already batched: there were 1,500 syncs per second, and now there are 1,150.
Polling had saved 0.3 ms ([setup-latency.md](setup-latency.md)), and is now off by default.

## 50,000 setups/s

The control thread is saturated, so latency is the length of its queue. No function has over 3%: executing requests takes 25%, tentative changes 14%, TLS and TCP for the voters 16% and for the engines 5%, the journal 8%, and prefetching 4%.

| Step | Setups/s | p50; p99, ms |
|---|---|---|
| Before | 44,152 | 133; 423 |
| Huge pages for the whole heap; not kept, since they took 60 MiB more and slowed a journal's load | 47,650 | 74; 346 |
| The changes above, a teardown that does not parse its call, and no lookup for uncommitted changes | 50,062 | 120; 184 |
| **Larger thread caches in jemalloc** | 50,062 | 10; 34 |

One batch has up to 256 requests, and jemalloc caches at most 200 objects of a size, and none above 32 KiB.

## What stands in the way

| Target | Result | Obstacle |
|---|---|---|
| 5 ms at 2,000/s, HTTP | 7.4 ms | Two commits and a sync on a disk whose own p99 is 1.5 to 5 ms. Half of the intervals of 200 ms were below 5 ms |
| The same, ng | 13 ms for both commands | Two syncs and four crossings of the segment give a median of 8 ms, with a control thread that is 87% busy |
| 20 ms at 50,000/s, HTTP | 34 ms | The control thread is saturated. Its next largest part, TLS and TCP, would have to move to another thread |
| The same, ng | Not reached: before these changes, 20,000/s overloaded the relay | The control thread was saturated, and each of the three ng threads 70% busy |
