# The cost of a setup

## Problem

At 50,000 setups/s the control thread was saturated, and at 2,000 it used half a core. `perf` put 33% and 37% of it in waking
other threads and switching tasks; on this virtual machine a write that wakes a thread costs as much as several setups. Most of the
rest was cache misses, with no function above 4%.

All figures are from the segment port on a 32-vCPU virtual machine shared with compilers and other labs. The control thread waited
for a CPU between 1% and 43% of the time, so latencies are upper bounds.

## Fewer wake-ups

120,000 calls at 2% of the packet rate, 2,000 setups/s, one run per row, each including the rows above.

| Change | Control thread, % of a core | Its wait for a CPU, % | Setup p50 / p99, ms |
|---|---|---|---|
| None | 55 | 26 | 1.11 / 5.8 |
| At most one write per engine and 10 ms | 61 | 5 | 0.90 / 5.8 |
| Commit notices ride on the next entry; responses leave before engine messages | 53 | 6 | 0.83 / 4.2 |
| Probe replies, barriers and teardowns wake nobody | 44 | 3 | 0.59 / 2.3 |
| Calls placed in runs, replacing the first change | 52 | 3 | 0.74 / 1.9 |

Letting first anchors and checkpoints wait for the next request gave 40, 42 and 42% against 46, 46 and 42%, alternating.

**Delaying writes to engines was a mistake** (commit 1eba4b9). A session that starts 5 ms late has lost audio, and the checker said
so: the loss at the peak rose from about 5e-6 to 4.6e-5. Instead, the calls of 10 ms now go to one engine, up to 1/128 of its quota.
They share a write without waiting for it, and also one search over the engines, which was the per-call O(engines) work. Only
deletions still wait.

A setup still takes six wake-ups in sequence: API thread, control thread, standby, control thread, API thread, client. Spinning on
them would cost more CPU than the relay's budget has, and was not tried.

Without calls, the active probes every 10 ms instead of 3. With the silent probe replies, that took an idle active from 0.21 to 0.13
cores, of which the heartbeat thread is 0.07.

## Fewer cache misses

Each batch of requests now prefetches its hash buckets and rules, pending requests live in a slab, the index of identifiers stores
hashes, and a setup crosses threads serialized instead of as a dozen allocations. **The shared machine could not resolve these
changes one by one**: the unchanged code alone reached between 35,000 and 50,000 setups/s from run to run.

Together with the previous section, on `setup_rate.toml` shortened to 6 s, in all runs of these two versions in which the control thread
waited for a CPU at most 2% of the time:

| | Setups/s | p50, ms | p99, ms |
|---|---|---|---|
| Before | 50,085; 47,816 | 4.7; 453 | 48; 1,480 |
| After | 50,085 in all three | 3.9; 3.6; 2.5 | 11.0; 9.2; 28.7 |

The target of 10 ms is not met reliably. The control thread is still 95% to 99% busy, partly because spare time only makes its
batches smaller. Releasing committed entries before each long batch (commit af30106) gave a p99 of 12.7 and 48.5 ms against 9.2
and 28.7, and was removed.

Huge pages for the heap (`MALLOC_CONF=thp:always`) raised the peak from 228 to 260 MiB, above the budget, and were not adopted.

## Overload

The baseline refused every kind of request alike once 65,536 were queued. Its lab client counted a 503 for a teardown as
`wrong_responses`, which is the likely source of the 10,426 in [one run](baseline.md); I found that by reading, not by repeating it.
Ordinary setups are now refused once the queue is 250 ms old. With the relay starved to about 35,000 setups/s, the p99 of those
admitted was 0.41 s instead of 6.5 s. The first limit was 100 ms, which a mere stall of this machine exceeded.

## Reads

| Calls | `/v1/status`, ms | `/metrics`, ms | A page of 1,000 calls, ms | Engine crash to committed re-pin, ms |
|---|---|---|---|---|
| 1,000 | 0.3 | 0.6 | 15 | 30 |
| 120,000 | 0.7 | 0.9 | 11 | 37 |
| 1,200,000 | 0.4 | 0.5 | 13 | 83 |

No read depends on the table's size (medians). The worst was the page, which also blocked the setups of its API thread. It is now
formatted 16 calls at a time, between other requests: 10.1, 8.5 and 9.2 ms against 14.6 and 12.6 ms, alternating.

## A second round

`setup_rate` still missed its p99. The control thread's CPU share says nothing about headroom, because spare time only makes its batches
smaller. So `setup_benchmark` runs an active and a standby under virtual time with a fixed batch of 25 setups and 25 teardowns.

**Roofline.** A call needs about 12 accesses to memory outside the cache, 1 KB of AES and ten hashes: by my estimate 2 µs if the misses
overlap. In the lab, single instructions that miss took 1.5% to 2% of a saturated thread each, about 300 ns, so a miss that does not overlap costs as
much as parsing a call. The benchmark shows only the controller's part: no kernel, TLS or other core.

Microseconds per call; each row includes those above. The machine was shared. In the first series the programs alternated, and in the second they
ran at the same time, on a vCPU each. A third series varied by a factor of ten and is left out.

| Change | Active, first series | Active, second | Standby, second |
|---|---|---|---|
| None | 8.1 / 7.3 / 5.6 | 7.3 / 5.1 / 6.5 | 5.1 / 3.5 / 4.6 |
| The front end converts the call once; the rule holds it inline | 6.6 / 5.8 / 6.2 | 6.4 / 6.9 / 5.6 | 5.1 / 5.6 / 4.4 |
| Indexes with one miss per lookup | 4.9 / 5.6 / 5.2 | 6.7 / 5.9 / 4.7 | 4.5 / 4.2 / 3.3 |
| Responses omit what nobody reads | 4.5 / 4.6 / 4.5 | 3.7 / 4.6 / 3.4 | 3.1 / 3.7 / 2.8 |
| Standbys prefetch in stages | 5.4 / 4.9 / 4.1 | 4.1 / 4.1 / 4.3 | 2.4 / 2.4 / 2.4 |
| Log blocks; confirming before applying | | 4.6 / 4.6 / 3.8 | 2.9 / 2.8 / 2.4 |
| Prefetching slots and draining endpoints | | 4.1 / 4.2 / 4.2 | 2.7 / 2.8 / 2.8 |

The standby's gain in the fourth row, whose change does not touch it, shows the noise. The second row also removes a parse in the request queue, which the
benchmark does not include. The last two rows show no gain in CPU time.

What failed:

- My first index gave an RTP port and its RTCP port the same hash, to share a cache line. The forced collisions presumably lengthened the probe
  sequences, and one profiled run was slower than one with Abseil (5.4 against 4.7 µs). One entry now holds both ports.
- Huge pages for the heap again brought nothing in the lab: a p99 of 12.9 against 6.7 ms, and 232 against 191 MiB, one run each.

One periodic operation was found by reading, since `setup_rate` ends before the first tombstone expires. Deadlines are whole seconds, and a
command erased up to 64, so at 50,000 setups/s all 50,000 were erased within a few batches. Lookups now compare the deadline, and a command erases two.

All but the last row together, on a separate quiet machine, alternating (`0b0b094` against `aadb435`, shared-memory transport):

| `setup_rate` | p50, ms | p99, ms | Peak MiB |
|---|---|---|---|
| Before | 4.9 / 2.2 / 3.4 | 176 / 5.6 / 54 | 243 to 261 |
| After | 2.0 / 2.1 / 2.1 | 3.8 / 4.3 / 3.9 | 235 to 237 |

Offered 100,000 setups/s for 4 s on the shared machine, the relay acknowledged 69,000 per second before and 93,000 after, one run each. The aim
of half the cost per call was not reached: it is about two thirds in the controller, and three quarters in the whole thread.

### Snapshots

The active sent one chunk per wake-up, and read each rule without a prefetch. It now fills its window, and its time for 120,000 calls in the
benchmark fell from about 160 ms to about 100. The standby's time there is unchanged, at 180 to 255 ms, and is the bound; none of its functions has
more than a tenth of the profile. At 12 M packets/s, a restarted relay was listed after 318 / 311 / 339 ms, against 444 / 509 / 540 for `b3ab9e1` in the next run,
which also differs in its workers and media transport. With 1,200,000 calls it took 3.2 s, one run.
