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
