# Figures of release 0.3.0

This was docs/performance.md for that release. [The present page](../docs/performance.md) replaces it.

At 120,000 calls, the worst audio gap of the whole failure matrix is **92 ms**, when four engines crash together. Most gap targets are missed.
[The journal](where-the-time-goes.md) shows where the time goes.

These figures come from the lab's **segment**, a stand-in transport that carries batches of frames through shared memory. A carrier installs the kernel path (`xdp`), whose figures
are not comparable: see [the comparison with rtpengine](../docs/peer-comparison.md) and [the last section](#the-kernel-path). [scaling.md](../docs/scaling.md) covers several groups, and [engine.md](../docs/engine.md#capacity) the engine.

## Method

```sh
make build
benchmarks/summarize_runs.py scenarios/failure_matrix.toml
```

Release 0.3.0 at commit `8663bae8`, with the shipped defaults and seed 1, on a guest with 32 AMD EPYC vCPUs that ran only the lab. `a / b / c` are three runs, and a target is met only if the worst meets it.
A run in parentheses had over 1% of steal time. A gap is the larger of the arrival interval and the timestamp step, less one ptime, on the worst stream. One lost packet is a gap of 20 ms.

## Failures at peak load

120,000 one-leg calls on 20 engines, 2,000 setups/s and 12 M packets/s. Every run passed, without an unplanned failover. `failure_matrix` ran alternately with release 0.2.0.

| Failure | Scenario | Worst gap, ms | Release 0.2.0 | Target |
|---|---|---|---|---|
| The active crashes | `pocatel_full_rate` | 38 / 30 / 30 | | 30: **missed** |
| The same, while a witness is paused | `failure_matrix` | 35 / 30 / 67 | 30 / 39 / 35 | 30: **missed** |
| The active pauses for 3 s | `pocatel_full_rate` | 35 / 46 / 62 | | 30: **missed** |
| The active and a standby crash | `failure_matrix` | 42 / 61 / 28 | 38 / 38 / 35 | 30: **missed** |
| The active's media link is cut | `failure_matrix` | 63 / 62 / 68 | 91 / 93 / 73 | 30: **missed** |
| An engine crashes | `pocatel_full_rate` | 46 / 62 / 42 | | 30: **missed** |
| A host with the active, a witness and an engine crashes | `failure_matrix` | 62 / 61 / 63 | 95 / 105 / 87 | 50: **missed** |
| Four engines crash | `failure_matrix` | 92 / 74 / 87 | 113 / 115 / 128 | 50: **missed** |
| None: streams that no fault affects | `failure_matrix` | 73 / 78 / 68 | 25 / 24 / 77 | 30: **missed** |

**A relay's crash can cost more than in 0.2.0.** Nine streams in ten resume within about 50 ms of the crash, and the last up to 35 ms after them. Those are probably
calls that began just before it, whose audio a successor [holds back](local-anchors.md) for 45 ms.

## Other failures

| Scenario | Measurement | Result | Target |
|---|---|---|---|
| `native_engines`: 120,000 recorded or transcoded calls, most at a reduced packet rate | Gap when one engine crashes, ms | 45 / 50 / 46 | 50: at the limit |
| | When four crash | 128 / 117 / 129 | 50: **missed** |
| `direct_full_rate`: 120,000 direct two-leg calls, 12 M packets/s | Gap when an engine crashes, ms | 0 / 0 / (0) | 0: met |
| | In a switchover | 80 / 109 / (188) | |
| | When the active crashes | 64 / 67 / (71) | 30: **missed** |
| | Verdict | Passed / passed / (the lab could not generate the load) | |
| `restart_all_relays` | From the restart until the last stream has audio, ms | (596) / 625 / (943) | 500: **missed**, so all runs failed |
| `lossy_paths` | An engine with 3% loss, an active with 10%, and an SBC that only the active cannot reach are left in time | 3 of 3 runs | 3 s, 1 s and 500 ms: met |

## Overload

| Scenario | Measurement | Result | Target |
|---|---|---|---|
| `packet_overload` | Share of the admitted calls' packets that is lost | 2e-4 / 9e-7 / 1e-6 | 1e-4: **missed** once |
| `starved_control` | Worst gap, ms. There was no handover and no refusal | 93 / 86 / 102 | 100: **missed** once |
| `setup_rate`: 50,000 setups/s are offered | Setups/s | 48,047 / 50,034 / 50,034 | The first run refused 39,746, and failed |
| | Setup latency p99, ms | 304 / 48 / 43 | 10: **missed** |

## Cost at peak load

| | `pocatel_full_rate` | `direct_full_rate` | Target |
|---|---|---|---|
| Active relay, cores | 3.5 / 3.3 / 3.2 | 6.6 / 6.6 / (6.5) | 2.4 for the first: **missed** |
| Active relay, peak MiB | 306 / 306 / 307 | 719 / 679 / (768) | 256 for the first: **missed** |
| Setup latency p50, ms | 1.8 / 1.6 / 1.5 | 1.0 / 1.0 / (1.0) | |
| The same, p99, without the 500 ms after a relay fault | 4.8 / 3.6 / 3.3 | 2.3 / 2.1 / (22) | |

In `failure_matrix`, release 0.2.0 used 3.0 cores and 300 MiB, with a median setup of 0.8 ms. This release uses 3.3 cores and 340 MiB there, and takes 1.5 ms.

A setup that is sent to a failed relay waits for the client's timeout, which is 250 ms in the lab.

## The kernel path

```sh
sudo build/bin/pomona-lab run scenarios/pocatel_full_rate.toml --network xdp --scale 1
```

This release has not been measured with that command. Release 0.2.0 forwarded 12 M packets/s with it on 6 cores, softirq time included, with native XDP on veth. No physical NIC has been measured.
The lab needs about 27 vCPUs for that load.

Also not measured again: ten minutes without a fault, the setup rate at saturation, and the forwarding roofline. [The journal](earlier-figures.md) has the earlier figures and their methods.
