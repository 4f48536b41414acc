# Setup latency at a low rate

## Problem

The target is a p99 of 1 ms at 2,000 setups/s; `steady_state` had a median of 0.85 and a p99 of 2.9 ms. The API and control
threads took 0.8 cores for that rate. Over ng, a command took 1.5 ms. Unless stated otherwise, the figures are from a 32-vCPU guest
that was shared with compilers, with 120,000 calls at 2% of the packet rate.

## Where the time goes

Medians between system call tracepoints, for 311 setups that no other overlapped closely, after the changes below:

| Step | µs |
|---|---|
| The client sends; the API thread has read | 58 |
| It has parsed and queued the request | 51 |
| The control thread wakes, executes and starts to send | 145 |
| The first standby confirms; the second | 121; 51 |
| The control thread wakes and releases the response | 109 |
| The API thread wakes and sends | 72 |
| The client has read | 56 |

The client's own timer wake-up comes on top. No proxy is on this path, and no step dominates. Parsing that takes about 6 µs in a loop takes 50 after
a wake-up, and even the heartbeat thread is charged about 80 µs of CPU per wake-up.

`wakeup_chain_benchmark` sends one byte along the same path, over Unix sockets, through threads that do nothing, one request at a
time. Three runs under `SCHED_RR`:

| Path | p50, µs | p99, µs |
|---|---|---|
| API thread, control thread, two standbys | 309 / 349 / 304 | 684 / 568 / 488 |
| Without the API thread | 217 / 232 / 230 | 346 / 433 / 792 |

So this guest spends half to two thirds of the target before any TCP, TLS, parsing or queueing. The target was missed at this point. On a separate,
quiet machine at 12 M packets/s, the work of [setup-path.md](setup-path.md#a-second-round), which includes confirming before applying, gave a p99 of
1.46 / 2.22 / 1.51 ms against 4.57 / 1.31 / 1.91, and a median of 0.74 to 0.83 against 0.74 to 1.06: no gain beyond the spread.

HTTP on the control thread was at first rejected without being built. It saves about 0.1 ms, going by the table, but adds the API's
work to a thread that is half busy, and exposes it to anonymous clients.

## Busy polling

Each thread on the path polled for a while after its last event, instead of sleeping. Commit `b9120b4` with that patch, 12 M packets/s over
shared memory, family 26 with nothing else running, one run of 6 s per row. The host took 28 CPU-seconds over the six runs, and the
media latency shows which two it disturbed. The first row is two runs of 10 s, a few minutes earlier.

| Polling time: control; API; the lab's client | Setup p50; p99, ms | Active, cores | Media p99.9, ms |
|---|---|---|---|
| None | 0.77; 1.67 and 0.88; 2.44 | 2.34; 2.45 | 2.9; 4.7 |
| None, disturbed | 1.57; 10.8 | 2.74 | 13.6 |
| 0.3 ms; none; none | 0.64; 1.69 | 2.64 | 3.4 |
| 3 ms; none; none | 0.51; 1.23 | 2.98 | 3.4 |
| 3 ms; 0.5 ms; none, disturbed | 0.45; 4.99 | 3.72 | 11.5 |
| 3 ms; 3 ms; none | 0.32; 1.27 | 4.48 | 4.7 |
| 3 ms; 3 ms; 3 ms | 0.21; **0.67** | 4.53 | 3.7 |

So three quarters of the median is the cost of waking idle vCPUs, and the target is reached only when the client polls too. That takes
the active from 2.4 to 4.5 cores, against a budget of 3. Polling in the control thread alone was an option
in `739c1e2`. The patches for the other two threads were a few lines, and were not kept.

## HTTP on the control thread

That table lacked a row in which only the client polls. Its two wake-ups are no part of the relay, so the lab's SBC now polls from
0.5 ms before a setup until the response (`f15bc63`). Latency still counts from the scheduled time.

I then expected one polling thread for both control and HTTP to meet the target within 3 cores, since the two used 0.7 cores anyway.
All runs are at 12 M packets/s on family 25, for 8 to 15 s. Steal time decides the p99: with over 2 CPU-seconds of it, no variant was
below 1.6 ms. So the table has only runs with less than 1, except for the third row, which had 2 to 11.

| Variant | Setup p50, ms | Setup p99, ms | Active, cores |
|---|---|---|---|
| Neither polls (earlier runs, above) | 0.74 to 0.83 | 1.46 to 2.22 | 2.7 |
| The client polls | 0.45 to 0.58 | 1.05 / 1.15 / 1.46 / 1.37 / 1.02 / 1.11 / 1.11 | 2.46 to 2.90 |
| Also one polling thread for control and HTTP (`ee79c0d` without its sleeps) | 0.38; 0.52 | 38; 21 | 2.69; 2.95 |
| The same, sleeping 50 µs in every 500 | 0.55; 0.55 | 5.2; 4.2 | 3.18; 3.11 |
| **The client polls; HTTP on the control thread, which sleeps** | 0.37 to 0.47 | 1.81 / 2.31 / 0.98 / 1.30 / 1.02 | 2.24 to 2.65 |

- **The polling thread stalled for about 50 ms** in all six runs, and in none once it slept. The lab runs it under `SCHED_RR`, and Linux reserves
  50 ms per second for other threads. The sleeps cost the gain, so polling was removed, with its option.
- **The p99 of 1.81 and 2.31 ms, and probably the fourth row's, came from the order of the runs.** The first run of each pair had machine-wide stalls.
  With the order reversed, the same binaries gave 1.11 before and 0.98 after.
- **The last variant takes 0.07 to 0.08 ms off the median and about 0.15 cores off the active**, in adjacent runs. Its gain in the p99 is not
  established: the control thread is now half busy, and its longest 1% of busy periods last 1.2 ms.

The two earlier objections are met by a budget. The API threads sleep only at 200 to 10,000 requests/s, and resume for 100 ms if one poll
takes 2 ms, or all of them a third of the time. They also resume by themselves 20 ms after the control thread's last poll.

## Polling with a budget

Whole runs could not separate variants, because the host's load changes faster. Commit `972730f`, removed by the next, switches between them every 400 ms.
It also timestamps each step of the control threads. The slowest 1% of setups had met one of four things:

- A late wake-up of a control thread, by 0.3 to 0.8 ms.
- The `Demand` messages to all 20 engines, which fell in one round: 0.3 ms.
- The teardowns of all connections, which I had aligned on purpose to share wake-ups: 0.4 ms.
- A committed response waiting while new requests were parsed and sent to the standbys: 0.15 ms.

One run of 100 s at 12 M packets/s, with 71 CPU-seconds of steal time, which hides the p99. Three runs on another loaded host ranked the polling variants alike.

| Variant | p50, µs | p90, µs |
|---|---|---|
| Before | 634 | 1,325 |
| Only `Demand` messages spread over the rounds | 648 | 1,333 |
| Only a phase per connection for teardowns | 648 | 1,420 |
| Only responses first | 630 | 1,308 |
| Those three | 616 | 1,184 |
| Only polling while a commit is outstanding | 526 | 1,147 |
| Those four | 535 | 1,152 |
| And writes to engines at most every 2 ms; not kept | 531 | 1,076 |
| The four, and the standbys poll | 441 | 1,016 |
| And the active polls between requests | 325 | 793 |

So every control thread now polls for 1 ms after a log entry, if entries are that frequent. What failed before is avoided by a budget of 90% of a
core, from the thread's CPU clock; under it, a sleep is rare. A quieter run of that code shows that the three small changes matter once wake-ups are gone:

| Variant | p50, µs | p99, µs |
|---|---|---|
| Before | 597 | 2,252 |
| Polling | 284 | 1,657 |
| **Polling and the three** | 291 | 1,122 |
| The same without `sched_yield` between polls | 289 | 1,130 |

The active's control thread goes from 0.5 to 0.9 cores, and a standby's from 0.2 to about as much. That would have broken the limit of 3 cores, had
[the workers](worker-cost.md#workers-that-migrate) not become cheaper. Polling for 0.6 ms saves 0.09 cores and adds 60 µs to the median.

Quiet machine, 15 s of `steady_state`, alternating:

| | `db47a79` | `7e7ebd6` |
|---|---|---|
| Setup p50, ms | 0.47 / 0.46 / 0.52 | 0.29 / 0.27 / 0.32 |
| Setup p99, ms | 1.03 / 1.17 / 1.29 | 0.81 / 0.73 / 1.27 |
| Active, cores | 2.36 / 2.30 / 2.46 | 2.48 / 2.32 / 2.51 |
| Steal time, CPU-seconds | 0.5 / 0.4 / 2.6 | 1.4 / 0.2 / 6.1 |

I feared that polling or pinning provokes steal time. Switched within one run, it was 0.68 CPU-seconds with neither, 0.68 with polling, 0.67 with pinning and 0.76 with both.

## Real-time priorities

A trace of the control threads showed that most of the slowest setups began with a wake-up of the active, after which every step took three times as long, as with a cold cache.
The lab runs everything at one `SCHED_RR` priority, which ignores the relay's nice value, so a thread that wakes often has to move. Variants were switched every 300 ms within runs of 54 s at 12 M packets/s,
on an idle host. Rows compare within one block only.

| Control threads | Setup p99, µs | Note |
|---|---|---|
| As before | 866 / 722 | |
| Sleeps of at most 50 µs | 935 / 722 | I had blamed the standbys' wake-ups, but they sleep because the active is late |
| Polling for 8 ms after an entry instead of 1 | 832 / 684 | |
| As before | 808 / 675 | |
| Never sleeping, under the default policy | 5,446 / 4,150 | Every real-time thread preempts it |
| As before | 749 / 659 / 717 | |
| One priority higher | 582 / 546 / 599 | |
| Also polling for 8 ms | 607 / 515 / 544 | |
| Also pinned | 555 / 629 / 549 | One p99.9 of 19 ms |

A trace of run-queue waits also showed **pinned workers waiting 2 to 10 ms** behind the lab's other threads, over 30 times in 95 s, and not among the main waits once they had the higher priority.
So `bdd4992` raised both. On a separate machine, four alternating runs of 60 s gave a setup p99 of 0.77 / 0.69 / 0.69 / 0.64 ms against 0.90 / 0.85 / 0.81 / 0.80.

**That was an idle host, and the full set was worse.** Seeds 1 to 3 at `1ac89e1`, each run once:

| Scenario | Result | Steal time, CPU-seconds |
|---|---|---|
| `pocatel_full_rate` | Passed. Relay crash 23.4 / 22.4 / 23.3 ms, pause 23.2 / 23.3 / 22.7, engine crash 43.8 / 42.1 / 42.3; at most 2.79 cores and 218 MiB | 12 / 0 / 1 |
| `bridged_full_rate` | **Load not generated, with gaps of 212 ms** / passed / passed. Loss 947 / 5.8 / 6.5 per million | 32 / 2 / 16 |
| `setup_rate` | Passed. p99 **13.2** / 2.6 / 2.6 ms | 0 / 0 / 1 |
| `steady_state` | **8 gaps of up to 124 ms** / passed / passed. Loss 26 / 4.8 / 14 per million; p99.9 3.4 / 3.9 / 3.1 ms; setup p99 0.81 / 0.77 / 0.69 ms | 14 / 37 / 6 |
| One worker | 13.1 / 11.2 / 13.9 M packets/s | |

Four alternating runs then compared the change under `bridged_full_rate`, which leaves few CPUs idle:

| | Before (`61fd7a5`) | Both raised (`60d6aa7`) |
|---|---|---|
| Setup p99, ms | 3.6 / 5.3 / 1.6 / 1.6 | 19.3 / 14.6 / 9.3 / 8.0 |
| Worst gap, ms | 58 / 73 / 12 / 17 | **216** / 99 / 54 / 48 |
| Steal time, CPU-seconds | 15 / 16 / 0 / 1 | 14 / 22 / 6 / 19 |
| `setup_rate` p99, ms | 4.7 / 2.7 / 2.5 / 2.8 | **12.2** / 2.6 / 2.2 / 2.3 |

The steal time differs, but the first two pairs have about the same. A raised thread's `sched_yield` yields to nobody, so three polling threads took 2.7 CPUs from the lab when it had none to spare.
A thread that stays on one CPU at 90% may also push that CPU over the kernel's real-time limit. I traced neither.

`0a75f4c` raised only the pinned workers. Its four alternating runs met a host that took up to 548 CPU-seconds per run, and both versions failed under that. In the runs with under 10,
the worst gap was 7 to 26 ms before, and 34 and 76 ms after. That shows no gain, so **all priorities are as before**. That machine's kernel had logged `RT throttling activated`
with the old priorities too, so some stalls that I attribute to the host may be the lab's own use of `SCHED_RR`. That is the next thing to trace.

## CPU

Two alternating runs per row:

| Change | API threads: wake-ups/s; % of a core | Control thread, % |
|---|---|---|
| None | 4,705, 4,612; 41, 42 | 48, 48 |
| Requests behind a pending `DELETE` are read every 10 ms | 4,611, 4,411; 36, 39 | 45, 48 |
| Also: delayed writes to engines leave one per iteration | 4,440, 4,536; 39, 39 | 48, 47 |
| Also: `SO_RCVLOWAT` while the read is deferred (a later series, in which "none" had 41 and 50) | 2,907, 3,143; 34, 31 | 46, 44 |

I expected the second row to remove the wake-ups. It did not, because Asio leaves a socket in its epoll set whether or not a read is pending.
The third row guards against batched teardowns making many engines' writes due at once; the machine could not resolve its effect.

An idle relay is unchanged. The heartbeat thread is about half of an active's CPU time, and two thirds of a standby's.

## ng

A command woke threads ten times in sequence, because the datagram, the read, the write and the reply each crossed between the control thread and
an ng thread. The worker also slept for its batch interval after any two frames. A shard now runs on the thread that gives it input
if it is idle, has at most 8 requests in flight, and has used less than a fifth of that thread's time. Otherwise its own thread
runs it, so a flood of commands cannot take the control thread.

Setups/s of `benchmarks/peer/compare.py`, alternating, on 16 busy vCPUs. "After" includes the worker's change; the two were not measured apart.

| In flight | Before | After | rtpengine without replication, one run |
|---|---|---|---|
| 8 | 1,679 / 1,609 / 1,440 | 3,297 / 2,878 / 3,006 | 4,430 |
| 128 | 11,142 / 12,264 / 12,437 | 11,854 / 12,670 / 14,255 | 3,421 |
| 1,024 | 23,712 / 23,083 / 23,687 | 22,361 / 22,765 / 25,950 | 3,027 |

With 8 in flight the control thread is now about 78% busy, 46% of that in the kernel: almost every command has its own writes to two standbys
and an engine.
