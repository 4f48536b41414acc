# Figures of releases 0.1.0 and 0.2.0

These runs predate the journals, the claims, direct calls and the shorter timers. They stood in the manual until release 0.3.0
was measured. Where the text says "at present", it means release 0.2.0.

## The kernel path

```sh
sudo build/bin/pomona-lab run scenarios/pocatel_full_rate.toml --network xdp --scale 1 --seed 1
```

This is 120,000 calls and 2,000 setups/s with the shipped defaults, four workers and no guard. The relays use native XDP on veth; no physical NIC has been measured. The machine is a
guest with 32 Intel Xeon vCPUs and Linux 7.3, which also ran builds at low priority. Seeds 1 to 3 at commit `de5caab` all passed, with under 1% of steal time.

| | Result | Target |
|---|---|---|
| M packets/s | 12.05 / 12.04 / 12.02 | 12: met |
| Active relay, cores, softirq included | 5.6 / 6.0 / 6.1 | 8: met |
| M packets/s per core | 2.15 / 2.02 / 1.97 | 1.5: met |
| Loss outside the faults, per million | 3.1 / 3.1 / 2.7 | 10: met |
| One-way latency p99.9, ms (p50: 1.8) | 5.8 / 11.5 / 18.9 | |
| Active relay, peak MiB | 532 / 532 / 575 | |
| Worst gap when the active crashes, ms | 28 / 25 / 31 | 30: **missed** |
| When it pauses for 3 s | 27 / 29 / 30.3 | 30: **missed** |
| When an engine crashes | 47 / 53 / 49 | 50: **missed** |

One run of `failure_matrix` at the same load, a few commits earlier, also passed. Its worst gaps are close to the segment's: 25 ms for the active alone, 43 for two relays,
71 for a cut media link, 90 for a whole host, and 132 for four engines.

In 2,000 pauses of the active with port reuse (`faults/pauses_with_port_reuse`, seeds 1 to 200), no packet was stale or misdelivered.

The lab needs about 27 of these vCPUs for the peak, and runs with several percent of steal time have failed on gaps. **A switchover is not lossless at high rates on this path**: it has lost 0 to 20 packets at
1.8 M packets/s and 8,000 to 17,000 at 6 M. At 12 M it overloads the lab's machine, with gaps of up to 450 ms. The [journal](kernel-queues.md#switchover) has the runs.

## The segment

The rest of this page is measured on the segment, with the shipped defaults. The machine is a guest with 32 AMD EPYC vCPUs and Linux 6.18
that runs only the lab.

```sh
make build-all
build/bin/pomona-lab run scenarios/NAME.toml --seed 1 --report report.json
```

## Failures at peak load

120,000 calls, 2,000 setups/s and 12 M packets/s; `pocatel_full_rate` with seeds 1 to 3 at commit `e22f372`, and `failure_matrix` three times with seed 1 at `db3e3f4`. All runs passed, with at most 1.2% of steal time and no
unplanned failover. A gap is the larger of the arrival interval and the timestamp step, less one ptime.

| Failure | Scenario | Worst gap, ms |
|---|---|---|
| The active crashes | `pocatel_full_rate` | 28 / 26 / 29 |
| The active pauses for 3 s | `pocatel_full_rate` | 32 / 34 / 31 |
| The active crashes, as the last fault | `failure_matrix` | 40 / 37 / 34 |
| The active and a standby crash | `failure_matrix` | 50 / 60 / 28 |
| The active's media link is cut | `failure_matrix` | 94 / 102 / 92 |
| An engine crashes | `pocatel_full_rate` | 57 / 58 / 59 |
| A host with the active and an engine crashes | `failure_matrix` | 100 / 110 / 75 |
| Four engines crash | `failure_matrix` | 126 / 147 / 117 |

On a host with 14% of steal time, the lab could not generate that load, and the matrix failed with gaps of up to 597 ms.

At `e22f372` the sequence number stepped by at most 22, and the timestamp led real time by at most 14 ms. A setup that is sent to a failed
relay waits for the client's timeout, 250 ms in the lab. The active's memory peaked at 272 to 319 MiB, which misses the target of 256.

When no listed relay survived, that release rebuilt the table from the engines. The [journals](../docs/recovery.md) that replace this have not been timed on an idle machine. At commit `0ad69d4`:

| Failure | Result, ms |
|---|---|
| Both standbys are 300 ms behind when the active crashes: worst gap | 199 / 202 / 199 |
| All relays are killed (`restart_all_relays`): from their start until the last call has audio, at `db3e3f4` | 871 / 873 / 756 |

The second of those restarts had 3.7% of steal time, and failed with four other gaps of up to 125 ms and two DTMF violations.

## Steady state

`steady_state`, shortened to 30 s: the peak load without faults, at `db3e3f4`. The second run had 2.5% of steal time; the targets are judged on the other two.

| | Result | Target |
|---|---|---|
| M packets/s | 12.05 / 12.05 / 12.05 | 12: met |
| Loss, per million | 2.7 / 2.7 / 3.1 | 10: met |
| One-way latency p50, ms (at `e22f372`) | 1.6 / 1.6 / 1.6 | |
| One-way latency p99.9, ms | 4.7 / 11.5 / 4.2 | 5: met |
| Setup latency p50, ms (at `e22f372`) | 0.66 / 0.72 / 0.67 | |
| Setup latency p99, ms | 1.60 / 6.08 / 1.36 | 2: met |
| Active relay, cores | 3.17 / 3.41 / 3.02 | 3: **missed** |
| Active relay, peak MiB | 260 / 263 / 260 | 256: **missed** |

## Beyond the peak

| Scenario | Measurement | Result | Target |
|---|---|---|---|
| `setup_rate` for 10 s, commit `0ad69d4` | Replicated setups/s | 50,031 in each run | 50,000: met |
| | Setup latency p99, ms | 42 / 51 / 52 | 10: **missed** |
| `bridged_full_rate`, commit `c015edd`, one run | M packets/s | 19.3, with 20% loss; the lab could not generate its load | 24: **missed** |
| | Active relay, cores | 6.7 | |

The figures below predate the voters and the position reports.

## Roofline

The roofline is a bare forwarder that indexes one 64-byte entry and rewrites the headers of each frame. It checks nothing and keeps no
continuity state. `forwarding_benchmark --transport shared_memory` (or `segment`, for UDP) runs it and one saturated worker on the same port, with 240,000 streams.

| M packets/s | One worker | Target | Bare forwarder |
|---|---|---|---|
| Shared memory, the lab's default | 12.9 / 13.3 / 13.2 | 10: met | 17.1 / 18.5 / 17.7 |
| Loopback UDP (commit `b9dee9c`) | 7.1 / 8.3 / 7.0 | 10: **missed** | 12.1 / 12.4 / 9.1 |

Both forwarders depend on the host. On a loaded one, the worker [reached 8.5 M packets/s](worker-cost.md#variants-within-one-run) over shared memory.

## Other paths

These were measured at other commits. A *shared* machine was also compiling and running other labs.

| Path | 1,000 calls | 120,000 calls | 1,200,000 calls | Machine |
|---|---|---|---|---|
| Standby resynchronization, ms | 41 / 45 / 48 | 318 / 311 / 339 at 12 M packets/s (target of 500: met) | 5,700, one run | Shared |
| Engine crash to committed re-pin, ms | 30 | 37 | 83 | Shared |
| Listing a page of 1,000 calls, median ms | 15 | 11 | 13 | Shared |
| `/metrics`, median ms | 0.6 | 0.9 | 0.5 | Shared |
| `/v1/status`, median ms | 0.3 | 0.7 | 0.4 | Shared |
| Ending a relay and starting it again, ms | 45 to 90 | 45 to 90 | about 220 | Shared |

| Path | Result | Machine |
|---|---|---|
| Idle CPU | 0.13 cores on the active, 0.11 on a standby | Shared |
| Drain of an engine with 5,973 calls | A worst gap of 5.6 ms, one run | Shared |
| Switchover at 12 M packets/s (`benchmarks/takeover/four_switchovers.toml`, commit `0e4b92a`) | Twelve of twelve added no loss, and delayed audio by 11 to 34 ms | Idle |
| Peak memory of a switchover's successor | 280 MiB | Shared |

The journal has the methods: [takeover](takeover-gap.md), [re-pin](repin.md),
[setups and reads](setup-path.md).

## One machine

`pomona-lab run scenarios/fleet.toml`: 1,000,000 calls, 16,000 setups/s and 1.34 M packets/s on 8 groups and 160 engines.
The busiest group has a third of the calls.

**This scenario fails at present**, although it loses no call. At commit `c015edd`, on the machine of [performance.md](../docs/performance.md):

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| Worst gap, engine crash (target: 100 ms) | **16 s** | 87 ms | 83 ms |
| Worst gap, two actives and four engines at once | **16 s** | 403 ms | 333 ms |
| Gaps above 100 ms outside the faults | **58,159** | **58** | **15** |
| Missed deadlines | **28,659** | 0 | **8** |
| Setups/s | 13,180, and 70,966 refused in all | 15,979 | 16,010 |
| Setup latency, p99 | 328 ms | 160 ms | 297 ms |
| Busiest active | 1.53 cores, 733 MiB | 1.55 cores, 596 MiB | 1.53 cores, 595 MiB |
| Steal time, CPU-seconds | 19 | 1.2 | 2.1 |

## Separate machines

Only the [power loss of whole hosts](#power-loss-of-whole-hosts) was measured with the voters. The other runs are of earlier commits.

One virtual machine per node ([how to run it](../docs/testing/lab.md#several-machines)): AMD EPYC, 4 vCPUs per relay and 1 per engine. Their
network is a user-space tunnel with a 2 ms round trip, in which a link can stall for 100 ms or more at 20 MB/s. Their speeds
differ by up to a factor of 2.

**The fleet runs do not use the default timers.** Their scenarios in `benchmarks/fleet` set the following for that network, and
carry G.729 with `engine_batch_ms = 20`. The checker's limits are unchanged.

| Relay setting | Default | Here |
|---|---|---|
| `heartbeat_interval_ms`, `lease_ms` | 3, 12 | 10, 80 |
| `probe_interval_ms`, `min_engine_timeout_ms` | 2, 12 | 10, 100 |
| `drain_interval_ms` | 100 | 200; 100 in `saturation.toml` |

### Growth

Each group has 125,000 calls, 20 engines and 2 equally busy SBCs. `growth.toml` offers a fixed load per group. One run each,
of an earlier commit than the sections below:

| Groups | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Machines | 30 | 56 | 108 | 212 |
| Calls | 125,000 | 250,000 | 500,000 | 1,000,000 |
| Setups/s | 2,027 | 4,037 | 7,972 | 16,000 |
| Packets/s | 62,274 | 122,899 | 246,655 | 493,232 |
| Packets/s, of linear growth | | 99% | 99% | 99% |
| Worst gap, engine crash | 136 ms | 129 ms | 147 ms | 142 ms |
| Worst gap, relay crash | 141 ms | 133 ms | 151 ms | 161 ms |
| Cores, busiest active | 0.64 | 0.73 | 0.78 | 0.82 |
| Cores, busiest engine | 0.06 | 0.08 | 0.09 | 0.09 |
| Verdict | passed | passed | passed | passed |

### Saturation

`saturation.toml` keeps 2,048 setups outstanding per group for 4 s, and ends one call for each. For each column the same
relays, SBCs and engines were divided into labs of that size, which ran at the same time, in three rounds. No setup was refused.

| Groups | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Runs | 24 | 12 | 6 | 3 |
| Setups/s, mean | 68,521 | 138,379 | 262,305 | 545,324 |
| Setups/s, range in thousands | 50 to 93 | 125 to 165 | 212 to 289 | 511 to 571 |
| Of linear growth (target: 90%) | | 101% | 96% | 99% |
| The same, worst round | | 94% | 95% | 96% |
| Packets/s, mean | 153,000 | 308,000 | 585,000 | 1,211,000 |
| Setup latency, worst p99 | 80 ms | 64 ms | 69 ms | 61 ms |
| Cores, busiest active | 1.89 | 1.83 | 1.86 | 1.86 |
| Cores, busiest engine | 0.12 | 0.13 | 0.13 | 0.14 |
| Worst gap (limit: 100 ms) | **223 ms** | 93 ms | 82 ms | 88 ms |
| Runs that failed | 1 | 0 | 0 | 0 |

These runs and the next section's are of commit `677cc60`, after replacing seven machines whose steal time was at least 40% of
their CPU time. With those machines, the runs of 2, 4 and 8 groups failed on gaps of up to 979 ms.

### Machine faults

`machine_faults.toml`: 1,000,000 calls from skewed SBCs, 16,000 setups/s and 213,000 packets/s on 212 machines. On
machines with at least 4 vCPUs the lab ran under `chrt -r 1`. The partition is a firewall rule on the three machines.

| Worst gap, by seed | 1 | 2 | 3 | Limit |
|---|---|---|---|---|
| Power loss of one engine | 184 ms | 152 ms | 141 ms | 300 ms |
| Power loss of two actives and four engines | 325 ms | 326 ms | 248 ms | 500 ms |
| Partition of one active and two engines, for 4 s | 148 ms | 161 ms | 215 ms | 500 ms |
| Outside the faults | **176 ms** | 80 ms | 62 ms | 100 ms |
| Verdict | failed | passed | failed | |

Each failure is one P3 violation on one stream. With seed 1, a new call's first audio was 176 ms late during the power loss of other
machines. With seed 3, a call lost one packet during the partition; the checker probably attributed it to the wrong engine. No run had
a refusal, an unplanned failover after t = 0, or any other violation.

With the default timers, or without real-time priority, no such run has passed on these machines. A network that is
overloaded for longer than the drain interval breaks P2. [journal/fleet.md](fleet.md) lists every run.

### One group with the default timers

`one_group_faults.toml`: 12,000 calls and 17,000 packets/s on 15 machines, without batching. Between the first two faults,
`date -s` moves the clocks of all nodes by different amounts of up to 65 minutes, and 36 s later back. All three runs of commit `22b9933` passed.

| Worst gap, by seed | 1 | 2 | 3 | Limit |
|---|---|---|---|---|
| Active: power loss / partition / pause | 67 / 45 / 42 ms | 42 / 52 / 42 ms | 42 / 42 / 41 ms | 500 ms |
| Engine: power loss / partition / pause | 65 / 61 / 67 ms | 67 / 52 / 68 ms | 94 / 56 / 63 ms | 300 ms |
| Outside those, including clock steps and the power loss of a machine without media | 30 ms | 43 ms | 39 ms | 100 ms |

These three had no unplanned failover, but on this network the default timers cause [about one per minute](fleet.md#one-group-with-the-default-timers).

### Power loss of whole hosts

`host_power_loss.toml`: 12,000 calls and 16,000 packets/s on 11 machines, with the default timers. Three machines each hold a relay
and an engine.

| Worst gap | Seed 1, commit `1e1f622`, 8 vCPUs each | Seed 2, commit `c11ba04`, 4 vCPUs each |
|---|---|---|
| Each of the three hosts in turn | 118 / 78 / 147 ms | 102 / 225 / 127 ms |
| A host and a witness | 76 ms | 95 ms |
| Unplanned takeovers, and re-pins | 0, 1 | 1, 1 |

The scenario's last fault, which takes two hosts, has not been measured on separate machines.

## Against rtpengine

Two-party calls per core, with softirq time counted for both, on a shared Intel Xeon guest:

| | Pomona, native XDP | Pomona, generic XDP | rtpengine alone |
|---|---|---|---|
| Calls through an engine, three runs at commit `de5caab` | 11,116 / 10,554 / 11,315 | 3,230 / 3,044 / 2,364 | 959 / 1,114 / 764 |
| [Direct calls](../docs/media.md#direct-calls), with every other core of the machine busy | 14,300, data plane only | 1,277 / 1,149 / 2,037 | 691 / 697 / 712 |

The native figure for direct calls is one run of `xdp_benchmark`, which has no control thread and no standby. It gave 7,600 for calls through an engine, so a direct call costs 53% as much.
That is 20 times rtpengine, which is the target, but `compare.py` has yet to confirm it for the whole relay. The second row's generic runs had only two cores for the client and all other nodes, and lost 5 to 13 packets each; one of the first row's lost 5.

The rest, at commit `534f465` on an AMD EPYC guest, with every call on an engine:

| | Pomona, 3 relays | rtpengine + Redis + keepalived | rtpengine alone |
|---|---|---|---|
| Setups/s, 1,024 in flight | 34,400 / 34,200 / 37,800 | 492 / 488 / 496 | 5,870 / 5,470 / 5,820 |
| Setups/s, 128 in flight | 18,400 / 17,200 / 17,800 | 623 / 560 / 628 | 6,020 / 5,230 / 5,750 |
| Setups/s, 8 in flight | 3,690 / 3,620 / 3,890 | 654 / 622 / 654 | 6,540 / 6,550 / 6,670 |
| Memory per call, KiB | 4.2 | 41 | 41 |
| Memory without calls, MiB | 82 | 38 | 37 |
| Worst gap after a silent crash, ms | 22 / 22 / 22 | 49 / 44 / 50 | |
| Stale packets after a 3 s pause | 0 / 0 / 0 | 3,199 / 3,006 / 2,878 | |
