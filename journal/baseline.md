# The baseline

Commit `77031943107e`, tag `baseline`, is the first on which `pocatel.toml` and `herd.toml` were each run with three seeds and
passed with every violation counter at zero. All later speed figures are compared with it.

Segment transport, otherwise idle virtual machine with 32 AMD EPYC vCPUs (family 25). Values are for seeds 1 / 2 / 3 of
`pomona-lab run scenarios/NAME.toml --seed N --report report.json`.

| | `pocatel` | `herd` |
|---|---|---|
| Worst gap, engine crash | 72 / 70 / 85 ms | 103 / 90 / 81 ms |
| Worst gap, relay crash | 61 / 62 / 64 ms | |
| Worst gap at the SBC that gets no announcement for 3.4 s | 3,442 / 3,441 / 3,422 ms | |
| Packets/s | 1.00 M | 0.79 M |
| One-way latency, p99.9 | 3.7 / 3.4 / 4.7 ms | 5.2 / 5.8 / 4.7 ms |
| Setup latency, p50 | 0.9 ms | 0.9 ms |
| Setup latency, p99 | 137 / 137 / 130 ms (the client's retry after a takeover) | 2.0 / 1.9 / 2.0 ms |
| Active relay | 1.5 cores, 189 / 199 / 188 MiB | 1.6 cores, 197 / 196 / 196 MiB |

The same commit on the scenarios that it was not yet built for:

| Scenario | Result |
|---|---|
| `pocatel_full_rate` | Seeds 1 and 3 pass: engine crash 88 and 80 ms, pause 85 and 74 ms, relay crash 78 and 74 ms, p99.9 latency 19 and 9 ms, 4.3 cores. Seed 2 fails (gaps of 125, 112 and 112 ms, 0.8% loss, 33,678 gaps on unaffected streams, 1 misdelivered packet); the host withheld CPU time during that round |
| `setup_rate` | 38,000 / 34,000 / 31,000 of 50,000 setups/s, p99 of 7 to 13 s. Seeds 1 and 2 could not generate the load; seed 3 had 10,426 wrong responses |
| `bridged_full_rate` | Collapses: 16 M and 15 M of 24 M packets/s with seeds 1 and 3, and 192 misdelivered packets with seed 1. Seed 2 did not finish |

At this commit an overloaded segment still delivered frames that had queued for longer than the drain interval, which
misdelivers when an SBC reuses a port.

# After the first optimizations

Commit `ff2a508` unless stated, over loopback UDP, on the machine of [performance.md](../docs/performance.md). These misses led to
[shared-memory.md](shared-memory.md), [worker-cost.md](worker-cost.md) and [memory-growth.md](memory-growth.md).

## Peak load with faults

`pocatel_full_rate`: 120,000 calls, 2,000 setups/s and 12 M packets/s, through an engine crash, a 3 s pause of the active
and a relay crash. Runs alternated with those of the tag `baseline`.

| | Measured | Target | `baseline` |
|---|---|---|---|
| Verdict | passed in all three | No violation: met | failed / passed / passed |
| M packets/s | 12.05 / 12.03 / 12.02 | 12: met | 11.66 / 12.00 / 11.99 |
| Loss outside faults, per million | 3.9 / 3.6 / 3.7 | 10: met | 19,400 / 3.7 / 3.6 |
| Refused setups | 0 / 0 / 0 | 0: met | 0 / 0 / 0 |
| Worst gap, relay crash, ms | 27 / 33 / 30 | 50: met. Goal of 25: **missed** | 149 / 105 / 67 |
| Worst gap, relay pause, ms | 43 / 42 / 29 | 50: met | 762 / 76 / 77 |
| Worst gap, engine crash, ms | 46 / 49 / 49 | 75: met. Goal of 50: met by 1 ms | 250 / 99 / 87 |
| Active relay, cores | 3.38 / 3.47 / 3.46 | 3: **missed** | 3.43 / 4.09 / 4.17 |
| Active relay, peak MiB | 209 / 211 / 211 | 256: met | 210 / 207 / 214 |
| One-way latency p50, ms | 1.8 / 1.8 / 1.8 | | 27 / 2.4 / 2.0 |
| One-way latency p99.9, ms | 7.3 / 7.3 / 4.7 | | 436 / 19 / 10 |
| Steal time, CPU-seconds | 0.5 / 2.5 / 1.1 | | 245 / 23 / 5.3 |

The baseline's runs had more steal time, and its first could not generate the load, so compare with its third.
[Earlier runs](baseline.md) of it had gaps of 74 to 88 ms. On a shared machine, engine crashes cost
[47 to 70 ms](repin.md). A relay crash misses the goal because the first packets after it
[queue in the new active](takeover-gap.md#what-stops-25-ms).

## Steady state

`steady_state`: the peak load for ten minutes, without faults. **One run**, seed 1, at commit `79b0f08`, where the lab and
its relays run at real-time priority. It passed, with 68 CPU-seconds of steal time.

| | Measured | Target |
|---|---|---|
| False takeovers and re-pins | 0 | 0: met |
| One-way latency p50; p99.9, ms | 2.0; 11.5 | p99.9 of 5: **missed** |
| Setup latency p50; p99, ms | 0.85; 2.9 | p99 of 1: **missed** |
| Active's resident set each minute, MiB | 204, 206, 208, 209, 209, 210, 211, 212, 213, 214 | Flat: **missed** |
| Active relay, cores | 3.91 | |
| Loss; worst gap | 4.3 per million; 62 ms | |

The active's memory was still growing by 1 MiB per minute at the end, and the standbys' grew from about 190 to 199 MiB.
The cause is unknown, and no longer run shows whether the growth stops.

## Setup rate

`setup_rate`: 120,000 calls at 2% of their packet rate. All three runs passed, and no setup was refused.

| | Measured | Target | `baseline`, earlier runs |
|---|---|---|---|
| Replicated setups/s | 50,034 / 50,021 / 50,051 | 50,000: met | 38,000 / 34,000 / 31,000 |
| Setup latency p50, ms | 2.7 / 3.3 / 3.0 | | |
| Setup latency p99, ms | 8.4 / 67 / 11.7 | 10: **missed** | 7,000 to 13,000 |
| Media loss, per million | 77 / 72 / 76 | | |
| Active relay | 2.2 cores; 246 / 254 / 243 MiB | | |
| Steal time, CPU-seconds | 0.2 / 0.2 / 0.2 | | |

## Twice the peak packet rate

`bridged_full_rate`: 120,000 calls with two legs each. **All three runs failed**: the relay and the lab together overload
this machine. Gaps were the only kind of violation.

| | Measured | Target | `baseline`, earlier runs |
|---|---|---|---|
| M packets/s | 14.6 / 19.4 / 19.7 | 24: **missed** | 16 / did not finish / 15 |
| Loss | 39% / 19% / 18% | 0.001%: **missed** | |
| Gaps above 100 ms | 6.2 M / 3.5 M / 2.6 M | 0: **missed** | |
| False re-pins | 3 / 1 / 2 | | |
| Misdelivered packets | 0 / 0 / 0 | 0: met | 192 with seed 1 |
| Active relay | 4.9 / 6.3 / 6.2 cores; 363 / 348 / 345 MiB | | |
| Steal time, CPU-seconds | 58 / 8.7 / 7.5 | | |

## On a newer CPU

32 AMD EPYC vCPUs of family 26 with Linux 7.3, at commit `c5657c1`, where the lab runs at real-time priority. The guest ran
nothing else, but its speed varied from minute to minute, so the two sets of `pocatel_full_rate` differ.

| Scenario | Result |
|---|---|
| `bridged_full_rate` | **Passed in all three**: 24.1 / 24.0 / 24.0 M packets/s, loss of 4.5 / 5.1 / 5.0 per million, 6.0 cores |
| `pocatel_full_rate`, first set | Passed. Engine crash 82 / 49 / 70 ms, pause 46 / 45 / 24 ms, relay crash 79 / 43 / 23 ms, 3.5 to 3.7 cores |
| `pocatel_full_rate`, second set | Engine crash 54 / 51 / 50 ms, pause 25 / 24 / 26 ms, relay crash 23 / 26 / 40 ms, 3.2 to 3.6 cores. Seed 3 **failed** on 2,642 gaps outside the faults |
| `setup_rate` | p99 of 139 / 276 / 16 ms. Seed 2 **failed** with 14,836 refusals |

[Shorter runs](scheduling.md) between the two sets had relay gaps of 22.6 to 25.0 ms in all 16 takeovers.
