# Every run of the comparison with release 0.3.0

[performance.md](../docs/performance.md) has the runs of the final code. These are the others. All used the present lab, with either release's relay and engine, on guests with 32 AMD EPYC vCPUs.
A figure in parentheses is from a run with over 1% of steal time. "Not generated" means that the lab could not keep up.

## Commit `48dfb6e8`, alternating with 0.3.0

On a guest that ran nothing else. This commit precedes the change of [first anchors](first-anchors.md), which the gaps of 61 and 62 ms show.

| Scenario | Measurement | Release 0.3.0 | `48dfb6e8` |
|---|---|---|---|
| `direct_full_rate`, XDP | Verdict | One gave no report; two could not set the calls up | Not generated three times, with 20% to 40% of loss |
| `direct_full_rate` | Switchover; crash, ms | (720) / 535 / 526; (1,170) / 101 / 91. All failed | 23 / 19 / 26; 61 / 28 / 61. All passed |
| | Packets lost in the switchover | (1.6 M) / 1.1 M / 0.8 M | 0 / 0 / 0 |
| | Cores | 7.4 / 7.3 in the last two | 5.3 / 5.3 / 5.4 |
| `bridged_failures` | Engine; relay, ms | 77 / 57 / 61; 54 / 61 / 59. The first failed | 72 / 56 / 72; 84 / 56 / 112. The third failed |
| `bridged_failures_ng` | The same | (167) / 112 / 146; (168) / 94 / 116. None passed | 135 / 54 / 71; 118 / 84 / 51. None passed |
| `failure_matrix` | Worst gap; other streams, ms | (151) / 99 / 67; (68) / 70 / 53 | 72 / 74 / 64; 42 / 50 / 27 |
| `native_engines` | One engine; four, ms | (87) / 45 / 39; (143) / 121 / 118 | 36 / 30 / 29; 83 / 75 / 77 |
| `national_site` | A relay; a rack, ms | 192 / 102 / 49; 302 / 311 / 235. The third passed | 147 / 163 / 64; 187 / 179 / 228. The first passed |
| `restart_all_relays_ng` | Gap with 1 s of downtime, ms | (2,294) / (2,747) / 2,548 | 2,358 / 2,056 / 2,195 |
| `setup_rate` | p99, ms | 253 / 103 / 229, without a sync | 643 / 41 / 289. The first and third refused setups, and failed |
| `setup_latency_ng` | p99, ms | 9.1 / 8.7 / 10.0, without a sync | 15.1 / 14.1 / 12.5 |

**24 M packets/s pass with release 0.3.0's relay too.** That gain is the lab's, and the relay's cost on engines did not change: 6.2 to 6.5 cores for both.

**This guest was slower than the one on which the work was done.** The same direct calls took 5.3 cores instead of about 4.7. That is enough for the lab to saturate on XDP, and with ng calls on engines. I had tuned until the
full load just fitted one machine, and should have expected that.

## Commit `1f46607b`, on a noisy host

Linux 6.18. Every run of this commit had 3.7% to 11.6% of steal time, so none counts for a speed target.

| Scenario | Result |
|---|---|
| `direct_full_rate` on XDP, at 0.625 of the load | All three failed, with 10% to 20% of loss. So did release 0.3.0, with 30% at 0.9% of steal time and 70% at 7.6%; its third run gave no report |
| The same at 0.75 and 0.875 | All six failed or gave no report. Three of the four with a report had 5 to 65 violations of the sequence numbers and timestamps, which are not traced. None misdelivered |
| `bridged_failures_ng` at 0.75 | Not generated once, and passed twice |

## The full load on XDP

On the guest of [the work on the kernel path](kernel-bulk-forwarding.md), with Linux 7.3. A shortened scenario passed there twice, with crash gaps of 61 and 114 ms. The whole scenario, at the final code:

| Steal | Verdict | Switchover: gap, lost packets | Crash | Other streams | Cores |
|---|---|---|---|---|---|
| 1.47% | Not generated: 20% of loss, and three unplanned takeovers | 708 ms | 2,014 ms | 2,014 ms | 13.8 |
| 0.59% | Failed: 36 missed deadlines, and 59 gaps above 100 ms | 164 ms; 206,000 | 50 ms | 108 ms | 10.1 |
| 0.97% | Failed: 162 and 367 | 176 ms; 303,000 | 46 ms | 115 ms | 10.1 |

The last two carried 12 M packets/s, and lost no packet outside the faults' windows. I did not trace their violations. With gaps far below 500 ms, the missed deadlines must belong to the engine's crash, which permits no loss at all.

At 0.75 of the load, the same guest had 7.9%, 5.3% and 6.3% of steal time. The first two runs failed, with 6 and 21 violations of the sequence numbers among others, and the third passed.
