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

## The switchover

Real-time priority did not help switchovers at 12 M packets/s: 13 of 20, with and without it, had gaps of 50 to 136 ms, and lost up to
1.5 million packets. My guesses were the 100 ms time slice and the 100 ms for which a replaced active discards its queue; the earlier one
had been page faults. A plot of each thread's samples per 10 ms showed the four segment threads that serve the relays running one at a
time, for 100 ms each. All four met the new epoch together, and each in turn locked the others and drained every input alone, although the
first had already changed the epoch.

With the later ones returning at once, ten switchovers of ten lost no packet, and delayed audio by 11 to 24 ms. The fault was in the
lab's switch, not in the relay. It also lengthened takeovers, which pass through the same code.
