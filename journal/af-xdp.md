# The AF_XDP port

The XDP port has replaced this design; see [kernel-lease.md](kernel-lease.md). The sections on changed interfaces and on the lab still apply.

## Steering

A leg belongs to one worker, chosen by destination port, but the NIC chooses a queue by its own hash, and an AF_XDP
socket accepts frames from one device queue only.

| Option | Assessment |
|---|---|
| NIC flow rules | Specific to the driver, and veth has none |
| Pass frames between workers | A copy and a wake-up for most frames; a stalled worker delays the others' legs |
| **One socket per worker on every device queue, chosen by the XDP program** | Workers share each device queue's fill ring |

Only the last was built. A worker returns chunks with `try_lock`, and keeps them until its next batch if that fails, so
it never waits. Each device queue has enough chunks to fill every worker's ring. Worker N transmits on device queue N
alone, so completion rings are not shared.

## ARP

The relay and the kernel both need ARP, including other hosts' announcements, and XDP cannot clone a frame. The program
copies ARP into a BPF ring buffer and passes the original on. A packet socket would have cost a system call per batch.

## Measurements

`xdp_benchmark`: veth and a bridge, copy mode, 214-byte frames, checksums verified and computed. The forwarding thread
pays for the bridge and the receiver's copy. The machine was busy (0 to 62% idle).

| Configuration | Packets/s per core | Lost |
|---|---|---|
| 1 queue, guard | 175,000 / 179,000 / 190,000 | 0 |
| 1 queue, no guard | 178,000 / 210,000 / 195,000 | 0 |
| 3 queues, guard | 146,000 / 171,000 / 163,000 | 4,983 / 912 / 1,273 |

In two more runs with 3 queues (177,000 and 180,000 per core), the loss of 139 and 1,059 frames equaled the transmit drop
counter of the bridge-side veth. So with six saturating senders, veth drops frames before the XDP program runs; the port
lost none.

## Traps

- The first VLAN tests failed: the bridge hands the tag to veth as metadata, and XDP sees an untagged frame. `txvlan off`
  on the bridge-side veth fixes it. A NIC's `rxvlan` offload has the same effect, so a port that needs tags refuses such an
  interface and names the command.
- Frames submitted while the interface is down stay in the ring and would leave when it comes up, perhaps after their
  call has ended. They cannot be withdrawn, so the port overwrites them with zeros.
- The same held, unnoticed, for a link that is up but blocked: once the socket's send buffer is full, frames stay in the ring
  without a time limit. A test with `tbf` on the bridge received them over 100 ms later, past the drain interval. Dropping at the first
  full buffer would lose frames in every burst, so the port erases them once a marked frame has waited 20 ms.
- Zero-copy mode has not been run: no available interface supports it.

## Blocked queues and changed interfaces

Four defects, found by reading. Each has a test on veth that failed before the fix.

**Old frames left an idle queue.** The age check ran only in `transmit_frames`. In copy mode the kernel also transmits
when it polls a socket (`xsk_poll`), so incoming frames released frames of any age: 64 arrived, 200 ms late, in the test. The
check now also runs on receiving and before sleeping, and waiting frames limit the sleep to 5 ms. An empty ring needs no clock reading.

**A hung queue other than worker 0's caused no handover.**

| Signal | Assessment |
|---|---|
| No completion for outstanding chunks | Rejected. Some versions of `ice` complete a quarter of the NIC's ring at a time (`ICE_RING_QUARTER`), so a quiet, healthy queue looks hung |
| **The ring's consumer index does not move, despite retries** | Needs frames that the kernel refuses, which is a real failure. It is late by the time that the NIC's ring takes to fill |

Retries are counted, not time, so a stalled worker adds nothing. They also clear the report on a standby, which has nothing more to send.

**`adopt_mac` needed a promiscuous interface, and nothing enabled it.** A packet socket's membership does, and ends with the
process. The unit had to allow `AF_PACKET`. veth filters no MAC, so the test checks only the promiscuity count.

**The interface was read once.** Added queues had no socket, and a recreated interface had none at all.

| Option | Assessment |
|---|---|
| Rebind inside the process | Needs no standby, but every worker must give up its frames and sockets, and the MAC is copied into workers and heartbeats. Not built |
| The `SIGTERM` path | Rejected. It exits when all peers are leaving too, or after 5 s, and one `ethtool` command on all hosts would lose every call |
| **Leave, and exit only once the view lists only other relays** | The last listed relay stays until a restarted peer has taken over |

A driver reload can also reset the channels and offloads. A restart would then fail in a loop, without the table, so the relay
waits until the interface passes the start-up checks.

## Violations at the end of an impairment

With binaries slowed by TSan, the end of an `impair` gave one misdelivered packet and about 1,380 sequence and timestamp violations. The
guess was that new frames overtook the impairment's queue. That was half of it. Both causes were in the lab's bridge, and release builds show
them (one run each, 200 setups/s):

| Experiment | Before | Cause | Fix |
|---|---|---|---|
| An SBC's link has 50 ms of delay for 1 s | 521 sequence and 521 timestamp violations; none on the segment | The kernel forwarded directly again while user space still held frames | A link stays redirected for the rest of the run |
| The bridge process pauses for 300 ms during an impairment | 68 misdelivered packets | Its 64 MiB socket buffer had no age limit, unlike the segment's queues | Frames older than 60 ms are dropped |

Draining the queue and then switching back was rejected: it is never empty under load. Both experiments are now tests, and with the
existing impairment test they passed twice under TSan.

## Scenario files on veth

`--scale` multiplies calls, setup rates and capacities, and leaves faults and deadlines alone. Five of the seven files
passed at the first attempt, at 40,000 to 60,000 forwarded packets/s.

`fleet.toml` at scale 0.05 did not: 25% loss, 7 unplanned takeovers, and 3 packets that reached a reused SBC port. The
p99.9 latency was 403 ms, four times the drain interval that P2 assumes. The media was only 49,000 packets/s. Two other
loads do not shrink with the scale, and on veth the sending worker pays for both: probes (two frames per engine every
3 ms, for up to 160 engines) and broadcasts (each announcement copied to 200 bridge ports). The lab then probed every 20 ms
in such a cluster, and turned broadcasts off on the engines' ports. With both changes, and at scale 0.02, loss was 0.1% and
nothing was misdelivered; they were not measured separately.

That run also refused 768 initial calls. They arrived within half a second, because the rate of the initial setups was
not scaled. It is now.
The next run passed, with no unplanned failover.

`steady_state.toml` has no valid run on veth. Three attempts (scales 0.0025, 0.001, and 0.001 at real-time priority) on a
machine at load 40 to 80 all ended with exit code 3: the traffic generator itself stalled for 665, 571 and 168 ms. They had
8,244, 387 and 527 gaps above 100 ms, 7, 0 and 3 unjustified refusals, 5, 1 and 1 unplanned takeovers, and 19, 15 and 28
unplanned re-pins. No other counter was above zero.

### With default timers

The 20 ms probes hid the configuration that users get, so they were removed, and the lab now picks the scale itself. Six files passed at the
first attempt on 8 vCPUs (`2ce33b8`), `steady_state.toml` as a 60 s copy. The threshold for scaling, 10,000 packets/s per core, is an
estimate from those runs and not a measured saturation point. `fleet.toml` at scale 0.039, on all 32 vCPUs of the shared guest:

| Run | Result | Latency p99.9 | Unplanned takeovers, re-pins |
|---|---|---|---|
| Normal priority, as the lab chose for five engines per core | Failed: 4 gaps outside the faults, of about 120 ms | 134 ms | 0, 0 |
| `SCHED_RR`, cut to 15 s | Passed | 46 ms | 0, 5 |
| `SCHED_RR`, `c3f47c9` | Failed: 3 packets of scaled streams lost in a false takeover | 46 ms | 1, 3 |
| `SCHED_RR`, `9bcf0ad` | Passed | 46 ms | 0, 20 |
| The same again | Passed | 46 ms | 0, 10 |

So the lab uses `SCHED_RR` on veth for up to eight engines per core. The cost is false re-pins: over 200 processes of equal priority
keep 22 vCPUs busy, and wait for each other.

Later, with no false failover left, that scale passed only one run of three, and a fourth under `perf` failed too: scaled streams lost 1 to 20
packets. In the trace, `ksoftirqd`, which can run veth's receive path and has normal priority, waited up to 69 ms behind the lab's real-time
threads. Its priority belongs to the whole machine, so the lab leaves it alone. At scale 0.01, three runs of three passed, but their p99.9 latency
was still 27 to 42 ms: the probes and the 211 processes do not shrink with the scale.

## The scenario files on the bridge at release 0.2.0

| `pomona-lab run SCENARIO --network xdp` | Factor | Forwarded packets/s | Worst gap | On a 32-vCPU guest |
|---|---|---|---|---|
| `pocatel` | 0.051 | 52,000 | 40 ms | Passed |
| `herd` | 0.056 | 44,000 | 40 ms | Passed |
| `pocatel_full_rate` | 0.0042 | 51,000 | 41 ms | Passed |
| `bridged_full_rate` | 0.0021 | 48,000 | | Passed |
| `setup_rate` | 0.11 | 59,000 | | Passed |
| `steady_state` | 0.0042 | 51,000 | | Passed on 8 vCPUs beside other load, with three unplanned re-pins |
| `fleet --scale 0.01` | 0.01 | 13,000 | 101 ms | Passed three runs of three |
| `fleet` | 0.039 | 53,000 | 140 ms | Passed one run of three. The others lost 20 packets and 1 packet after a deadline |
