# Stalls on an idle machine, and the lossy switchover

## Problem

With nothing else running on 32 vCPUs (AMD EPYC, family 26), the audit still failed on gaps of 136 and 452 ms, while a segment
thread waited about 200 ms in a run queue. The kernel is booted with an option that packs threads onto few vCPUs.
[packet-rate.md](packet-rate.md) had dismissed real-time priority, but from a slower machine that had no cores to spare.

## Real-time priority for the lab

Commit `23fe961`, segment transport, one run each; the second column's runs lasted 10 s instead of 20.

| | Default scheduler | `SCHED_RR` |
|---|---|---|
| `bridged_full_rate`: loss; p99.9 latency | 1.2%; 92 ms; failed | 4.3e-6; 3.9 ms |
| `setup_rate`: refused; p99 | 21,957; 278 ms; failed | 0; 6.2 ms |
| `fleet`, full length: engine crash; false re-pins | 113 ms; 0; failed on two gaps | 102 ms; 11 |

With five engines per core, real-time threads cannot preempt each other, and healthy engines miss their probes. So the lab uses
`SCHED_RR` only with at least 8 cores and one per three engines. The relay's own default is unchanged, because a saturated
real-time worker can starve its host.

Those single runs overstate the gain, because this machine's speed drifts. Fifteen minutes later, under `SCHED_RR`,
`bridged_full_rate` passed three times, but `setup_rate` had a p99 of 16 to 276 ms. Four alternating pairs of a 9 s copy of
`pocatel_full_rate` at `c5657c1` show no gain at that load, and a cost:

| | Default scheduler | `SCHED_RR` |
|---|---|---|
| Relay pause and crash, eight gaps | 22.6 to 25.0 ms | 22.9 to 24.8 ms |
| Engine crash | 43 / 42 / 53 / 49 ms | 58 / 49 / 44 / 43 ms |
| Latency p99.9 | 3.7 to 3.9 ms | 3.7 to 4.7 ms |
| Active relay, cores | 2.55 / 2.54 / 2.84 / 2.81 | 2.88 / 3.24 / 2.70 / 2.93 |

It stays, for the rare waits of 200 ms, which break a promise; [random-schedules.md](random-schedules.md) has more on them.

## The switchover

Real-time priority did not help switchovers at 12 M packets/s: 13 of 20, with and without it, had gaps of 50 to 136 ms, and lost up to
1.5 million packets. My guesses were the 100 ms time slice and the 100 ms for which a replaced active discards its queue; the earlier one
had been page faults. A plot of each thread's samples per 10 ms showed the four segment threads that serve the relays running one at a
time, for 100 ms each. All four met the new epoch together, and each in turn locked the others and drained every input alone, although the
first had already changed the epoch.

With the later ones returning at once, ten switchovers of ten lost no packet, and delayed audio by 11 to 24 ms. The fault was in the
lab's switch, not in the relay. Takeovers pass through the same code; its share of their gap was not measured.
