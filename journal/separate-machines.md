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
