# Claims and power loss on separate machines

## The questions

One machine has neither real round trips nor a page cache that a crash can lose. That leaves two questions:

1. Do the votes and journals survive a real power loss, of a rack and of every voter, with the default timers? This needs
   one machine per node of one group: 13 small ones.
2. Do setups grow linearly from one group to four, when three claims in four cross the network? This needs a machine
   per relay, witness, segment, SBC process and engine of four groups, and one for the trunk: 41.

The machines were AMD EPYC guests with Linux 7.3, joined by user-space tunnels with a round trip of 2 to 3 ms. They were
poor hosts for a relay. In the first run of question 2, the median machine's steal time was 23% of the CPU time that it
used, and three machines lost more than they used. None was replaced. So these runs can show a wrong answer or a ratio,
but no gap or latency that a dedicated host would have.

## Growth

`benchmarks/fleet/claims_growth.toml` at `eff081a2`, with the default timers: two-leg calls, 2,048 setups outstanding per
group. The same machines ran either four labs of one group at once, or one lab of four groups, in turn. Setups/s in all:

| | Seed 1 | Seed 2 | Seed 3 | Of linear |
|---|---|---|---|---|
| Four labs of one group | 98,000 | 96,800 | 118,000 | |
| Four groups, each SBC at its home group | 75,800 | 76,800 | 68,300 | 77%, 79%, 58% |
| Four groups, any SBC to any SBC | 41,200 | 29,100 | 20,400 | 42%, 30%, 17% |

**The target of 90% is missed.** I had expected the lab's trunk, through which every claim passes, to be the limit. No thread
of its tunnel was above 25% of a core. The actives' control threads were at 60 to 90%, of which part is polling. The cause
is in `claims_benchmark`, and was known before the run: with claims, a call costs the active 62 µs instead of 23, which
allows 37%. One group makes no claim, so the comparison charges the whole protocol to the step from one group to two. The
claims also add three round trips and a commit at the home to each setup, which a closed loop turns into a lower rate.

The second row has no claims between groups. It loses a fifth although each group has the same work, except that it spreads its
calls over 12 engines instead of 3. Every group then waits for the slowest engine's machine. That was not profiled.

The site's burst load, 5,000 setups/s per group in an open loop, grows linearly in rate and not in latency:

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Four labs of one group: setups/s; the worst p99, ms | 20,108; 180 | 19,924; 177 | 20,064; 117 |
| Four groups, any to any | 20,022; 718 | 19,979; 402 | 20,060; 439 |

Of the 24 labs of one group, 12 passed. None of the 9 labs of four groups did: all had gaps of 200 to 450 ms outside any
fault, and two refused 35 and 63 setups. No run lost a call or stepped a counter back. **One packet was misdelivered,** in a
lab whose tunnel held packets for up to 235 ms. That is beyond the drain interval of 100 ms, which P2 assumes.

### Runs that do not count

My first script started each lab as soon as the last had ended on that machine, with the same secret and ports. Engines
of the next lab then sent to segments of one that still ran. Sixteen one-group labs reported thousands of misdelivered
and stale packets, and gaps of 30 minutes, which was the difference between two labs' clocks. A four-group lab counted 51
such packets 12 s before its own start; another refused 10,995 setups. I ran all of these again at fixed times, 36 s apart,
and the tables have those runs.

## Power loss

`benchmarks/fleet/rack_power_loss.toml` and `total_power_loss.toml`, with the default timers: 12,000 calls and 200 setups/s on 13
machines. A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes. The
machine's nodes were started again 1 s later. The runs at `8663bae8` had 4 cores for each relay, the SBC and the segment, and 2 for
each other node. The two at `e920a08` had 1 to 4. "Steal" is steal time divided by the CPU time used, on the median and on the worst
machine.

**The votes and journals survived.** No run lost a call, misdelivered a packet, stepped a counter back or refused a setup, and
every fault's worst gap was within its limit. **Most runs still failed,** on P3 or on digits.

### A rack

The rack holds a relay, a witness and two of the six engines. The limit is 500 ms.

| Run | The rack's relay | Worst gap | Late losses | Other gaps (worst) | Digits | Unplanned takeovers, re-pins | Steal | Result |
|---|---|---|---|---|---|---|---|---|
| `e920a08` | Active | 304 ms | 0 | 43 (176 ms) | 10 | 0, 0 | Up to 1.7 | Failed |
| Seed 1 | Standby | 142 ms | 533 | 0 (87 ms) | 0 | 0, 3 | 0.2, 1.6 | Failed |
| Seed 2 | Standby | 104 ms | 141 | 150 (235 ms) | 1 | 1, 0 | 0.4, 1.3 | Failed |
| Seed 3 | Standby | 88 ms | 0 | 0 (42 ms) | 0 | 0, 0 | 0.4, 1.2 | Passed |
| Seed 4 | Standby | 65 ms | 693 | 1 (104 ms) | 16 | 0, 0 | 0.02, 0.2 | Failed |
| Seed 5 | Active | 84 ms | 592 | 0 (55 ms) | 20 | 0, 0 | 0.03, 0.2 | Failed |

"Late losses" is `recovery_deadline_misses`, "other gaps" is `unaffected_stream_gaps`, and "digits" is `dtmf_violations`. Every late
loss that a report lists is one packet of a scaled stream.

I had assumed that `relay:0` is the active, as the scenario's comment says. Any relay can win the first election, so seeds 1 to 4 tested
no takeover at the fault. Seeds 4 and 5 ran on a second set of machines. Before them I tried a switchover to `relay:0` at the start of
the scenario. That run ended before the fault, because the API refuses a switchover to the relay that is already active.

In seed 1, the active declared an engine outside the rack down four times, twice before the fault. That engine's machine had the most
steal time. In seed 2, most of the listed violations are at an unplanned takeover, 16 s after the fault. So I blamed stalled
machines. But seeds 4 and 5 failed with little steal time. In each, the listed violations are within 200 ms of each other, 10 to 12 s after
the fault, in both directions. **Their cause is not known:** it may be the tunnels, the lab or the relay. A report lists only five
examples per counter.

### Every voter

The voters were down for about 1.5 s. The limit is 11 s, which allows for a slower start.

| Run | Worst gap | Late losses | Other gaps (worst) | Digits | Unplanned takeovers, re-pins | Steal | Result |
|---|---|---|---|---|---|---|---|
| `e920a08` | 1,649 ms | 4,372 | 82 (125 ms) | 1,310 | 0, 0 | Up to 1.7 | Failed |
| Seed 1 | 1,706 ms | 0 | 0 (37 ms) | 1,343 | 0, 1 | 0.3, 1.6 | Failed |
| Seed 2 | 1,798 ms | 164 | 0 (74 ms) | 1,285 | 0, 1 | 0.5, 1.0 | Failed |
| Seed 3 | 1,974 ms | 0 | 0 (77 ms) | 1,301 | 0, 1 | 0.5, 1.3 | Failed |

In the three seeds, each relay loaded its disk copy in 66 to 110 ms, and the takeover took 91 to 294 ms.

The digits fail in every run, and the machines are not the cause. After a start from disk, a leg is silent until its SBC sends, and a
scaled leg sends only every 4 s. The listed digits are all toward an SBC, and within those 4 s. A leg at full rate sends after 20 ms.
The checker does not allow for this, so the scenario cannot pass as it is written.

At `e920a08`, the segment's machine was saturated; its late losses and other gaps did not occur on one machine. The listed late losses of
seed 2 are 17 s after the recovery, and were not traced.

The same scenario on one machine lost 2 calls, which were set up 7 and 11 ms before the fault. That is within the
[documented limit](../docs/recovery.md#after-a-total-power-loss) of 100 ms. No run here lost one, although about 20 calls are set up in
100 ms, so these runs do not measure that limit.
