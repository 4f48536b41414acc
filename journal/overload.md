# Overload: too many packets, and a starved control thread

## Problem

At `be5dbd4`, a relay that was offered more packets than it could forward admitted every call, and all of them lost audio. `media.max_packet_rate` helped only an operator who knew the number.

A control thread that waited 63 to 73% of its time for a CPU made a group collapse, with gaps of up to 24 s. It counted as `stalled`, so the active handed over to a successor that was as slow.
The previous active then needed a snapshot, which advanced by one chunk per iteration, and restarted after 3 to 10 s without finishing.

Figures marked (e) were measured on an earlier implementation, whose code was not kept. The others are from 24 or 32 shared vCPUs with Linux 7.3, beside compilers at idle priority that kept every CPU busy.
They show behavior, and are no speed results.

## What to measure

| Option | Result |
|---|---|
| A cost per packet, from a benchmark at the start or from any load, times the calls' nominal rate | Not built. Calls with silence suppression or on hold send far less than their ptimes say, and the lab's scaled calls send 2%. It would refuse calls on an idle relay |
| Drops, or the age of the queue | Not built. They start only when the admitted calls already lose audio |
| Busy time per packet (e) | Losses of 1e-6, 1e-6 and 2e-3 in three runs. It probably also caused 23,766 refusals in one run of `setup_rate.toml`, where no relay was near its limit |
| **A load that errs low, and the nominal rate that produced it** | Below |

The capacity is `nominal rate × limit / load`. It needs no assumption about how much a call really sends, and it stops a burst of setups before their packets arrive.
A wrong refusal is an outage, so each known way to overestimate the load has its own bound:

| Looks like packet load | Bound |
|---|---|
| A preempted worker | The load is at most the thread's CPU time |
| A stopped vCPU, which the guest may charge to the thread | It is also at most 1.5 times the frames' count times the cost of the **median** frame |
| A burst of setups | The time for commands is subtracted, and so are eight packets per command, which are the new legs' first |
| Position reports and timers for many quiet legs | The factor of 1.5 |
| The fixed cost of a poll at a low load | No load while the median frame's poll has under 32 frames and takes under 100 µs. No capacity below 70% of the limit |
| Catching up after a stall | The median of nine windows of 50 ms |
| A flood, or ng requests | At most two frames count per forwarded packet |

The first version required 32 frames per poll. A worker that runs the kernel's transmit path for each frame has smaller polls when it is nearly full, so the poll's duration now counts too.
It also subtracted only the frames that were dropped as foreign. But while the kernel forwards, a worker's frames are mostly ng requests and the first packets of legs, which grow with the setup rate and not with the calls.
A burst on an idle relay would have given a tiny capacity. This was found by reading the code.

**In the kernel**, the program times one frame in 61. The driver's part is invisible to it; on veth that is 23 to 26% of the program's time, so the sum is multiplied by 1.25. Rejected without building them:

- Softirq time from `/proc/stat` has steps of 10 ms, and includes other interfaces' work.
- The interval between successive packets includes idle time, so every rate would look like saturation.
- `BPF_ENABLE_STATS` reads the clock twice for every packet of every program on the host.

## Holding the limit

`packet_overload.toml` offers one worker 300,000 calls, of which it carries about 60,000. One run each:

| Capacity | Calls once the limit is reached | Loss | Worst gap | Refusal, p50 and p99 |
|---|---|---|---|---|
| Follows the median | 45,000 to 62,000 | 2.4e-2 | 151 ms | 1.1 and 27 ms |
| **Rises by at most 2% per second after the limit was reached** | 57,000 to 62,000 | 3.5e-6 | 30 ms | 0.9 and 3.4 ms |

The CPU's speed varied by a third within seconds, and calls that were admitted in a fast second stayed for the slow ones. The host differed between the two runs, so the rule may not explain all of the gain.

With the XDP port, `media.kernel_forwarding = false` and the defaults otherwise, one worker was held at 5,400 calls, of 13,000 offered. Its gaps were below 15 ms from then on; the run's loss of 6e-3 had a stall of the whole lab before that.
The kernel's meter was tried with a limit of 4%, which held the calls at 12,000 of 21,000. The lab cannot saturate that path, because its feeders cost more than the relay and move between CPUs.

## Wrong refusals at full size

On a host with 3 to 10% of steal time, the version above refused 10,236 setups in `failure_matrix.toml` and 30,369 in `direct_full_rate.toml`, whose traffic is steady. Those runs were not traced. There are two likely causes.

- A worker's CPU time is not proportional to its packets. Two workers used 0.32 of a core each at 2.2 M packets/s, 0.52 at 5.0 and 0.73 at 8.7. Workers that pass direct calls to each other have still smaller batches.
- Catching up after a fault, or a slow host, exceeds 85% for 250 ms. The capacity then fell below a rate that the relay had been carrying.

| Rule, one run each on CPUs that other work also used | `packet_overload.toml` | Direct calls at 6 to 7 M packets/s |
|---|---|---|
| Refuse only once the queue has not been empty for 2 ms | Admitted 75,000 calls, a quarter too many; loss 8e-2 | No refusal |
| **A load counts only in long polls or with a queue that stays full, and steady traffic is accepted unless the worker is saturated for 3 s** | Admitted 59,000; loss 3e-2, with gaps of over 100 ms long before the limit | No refusal |

A backlog comes too late for a burst: the calls that caused it stay. Three more runs of the chosen rule peaked at 71,000, 62,000 and 55,000 calls, and lost 0.33, 1e-2 and 6e-3.
Other real-time labs ran on the machine in all four, so **a loss of at most 1e-4 is not shown for this rule**. A worker that does not get its CPU has a low load, which is the probable cause of the 0.33.

## The control thread

- It records progress between the steps of an iteration and after every 256 events, so only a single step of 150 ms is a stall. The counts of events, requests and handlers per iteration were already bounded.
  Taking fewer events per iteration was rejected: probe replies would wait behind anchors while probe rounds go on, and healthy engines would time out.
- A snapshot is sent at least eight times as fast as the log grows. A fixed 32 chunks per iteration had left gaps of 4 and 22 s, though with the handovers still in place.
- A new call's first audio needs no commit of its own. With that wait, gaps were 100 to 121 ms (e).
- An active that is replaced as `stalled` still leaves the listed voters, because commits would wait for it. A slow one is no longer replaced.

The lab's `starve` stops the thread for 75 of every 100 ms, which is what a CPU quota of a quarter does by default. It uses ptrace, because a cgroup needs root and does not limit a real-time thread.

| Load, one run each | Worst gap | Handovers | Setups |
|---|---|---|---|
| `starved_control.toml`: 120,000 calls, 12 M packets/s, 2,000 setups/s | 90 ms | 0 | None refused; p99 82 ms |
| 50,000 setups/s for 6 s, at 2% of the packet rate | 82 ms | 0 | 231,000 refused; p99 2.9 s |
| The same, and queued setups expire after 500 ms | 83 ms | 0 | 244,000 refused; p99 2.1 s |

In the last two, the teardowns alone exceed a quarter of a core. The expiry was removed by the commit "Execute queued setups however long they have waited": such a refusal logs no tombstone, and
[that has revived a call before](journal-files.md#wrong-guesses). Letting emergency calls overtake the queue was rejected too. An earlier setup on the same SBC endpoint would then run later, and detach the emergency call.

## The lab

With over three engines per core, the lab gave `SCHED_RR` only to the engines, which then starved the relays. All nodes now get it. [scheduling.md](scheduling.md) has the cost: engines that wait for each other can be re-pinned.

`--network xdp` failed on Linux 6.18 in 10 runs of 10, with a p99.9 latency of about 250 ms. The suspect had been `SCHED_RR` beside interrupts. The cause was the lab: its feeder threads, which stand in for the relays' NICs,
were saturated on that kernel. With 250,000 instead of 375,000 SBC packets/s per thread, three runs of three passed at 6 M packets/s (e). The same change is made here, and was not run on 6.18 again.
