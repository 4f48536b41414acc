# The lab: injecting faults without root

**Problem.** The lab must start up to 211 processes, fail them silently, cut and impair every kind of link, and run next to other
labs, as an ordinary user, on a kernel without netem. All figures here come from one 32-core machine that was also compiling and
running other tests (load average 35 to 70).

## Ports

| Option | Outcome |
|---|---|
| Bind port 0, close, pass the number on | Not built: another process can take the port in between, and again during every `restart` |
| Pass open sockets to the children | Not built: etcd cannot take them, and the relay would need a switch that only tests use |
| One loopback address per lab, fixed ports below the ephemeral range | **Chosen.** Binding one port reserves the address. The plan becomes a pure function of the scenario and a host list, so the same code places nodes on separate machines |

## Silent kills

SIGKILL closes sockets, so peers would get a reset or an ICMP error and detect the failure faster than after a power cut. `kill` is
SIGSTOP, and the process is only killed just before a restart. A stopped process's kernel still acknowledges TCP data until the
receive buffer fills, which a dead machine would not do; no detector relies on TCP acknowledgments.

The first interface asked each node for its records shortly before killing it. That loses the last milliseconds, which is exactly
where a gap starts. Records are now memory-mapped files on tmpfs, which outlive the process.

The same mistake came back with external faults, where the whole machine disappears at an unknown time after `at_s`. One copy of
the records at `at_s` made a 1 s delay of the kill look like a gap of 1,040 ms, and 12 calls as pinned to an engine that never got
them. The lab now copies the records every 20 ms and counts the fault from the last copy. That overstates the gap by at most one
copy period, and never understates it.

## Control links

Cuts and impairments need either netfilter and netem (root, and netem is missing) or a proxy. The proxy gives each
(source, destination) pair its own listening port, so it knows both ends without parsing anything. Only the links that a scenario's
faults can touch use it, so scenarios with only kills and pauses measure no proxy latency.

- **TCP cannot lose bytes.** A lost or reordered segment becomes head-of-line delay: until one round trip after the next segment
  (fast retransmit), or 200 ms (Linux's minimum timeout). A cut holds data and the end of the stream. This model exposed a
  weakness at once: with 1% loss, a relay declared a healthy engine down, because its 150 ms control timeout was below that 200 ms.
- **etcd has one peer URL per member**, not one per pair. Blocking only a member's listener does not isolate it, because it can
  still dial the others. The proxy identifies the dialer by the `X-PeerURLs` header, and a system test checks that the isolated
  leader loses its leadership.
- **The proxy is part of the network**, and at normal priority it waited for a core like any other thread. An idle lab with every
  link proxied evicted both standbys at once as `silent`, more than once in 30 s, while the relays' own heartbeat threads ran at
  real-time priority. The proxy thread now asks for `SCHED_FIFO` too.

With `--network xdp`, nftables drops the frames of a cut link in the bridge. For an impaired link it diverts them at the egress hook
to the segment's own forwarding code, so both networks share one impairment model. The first version delivered 2 frames of a stale
epoch: they had passed the guard, and a takeover happened during their delay. The detour now applies the guard again on release.

## etcd start-up

Time from starting three members to the first write, 15 runs each, alternating, data on tmpfs:

| Order | Median | Worst | Runs above 2 s |
|---|---|---|---|
| All at once | 0.26 s | 2.42 s | 3 |
| Each after the previous one serves its peer URL | 0.37 s | 0.87 s | 0 |

The slow runs fit two 1 s timeouts of a member that queries peers which listen but do not serve yet. The first three runs of each
showed no slow case and made staggering look like a pure loss. It costs 0.1 s and removes the tail, so the lab staggers.

## A starved lab

The first run of `pocatel.toml` failed with 230,826 missed deadlines and 1,900 misdelivered packets. The segment's only thread used
0.46 cores, yet overflowed its receive buffers by 4,961 datagrams, and a sender stalled for 650 ms: other work had the cores. A
delay in the network beyond the relay's 100 ms drain interval is outside the assumption under which P2 holds. The same binaries and
seed passed two minutes later. The kernel's autogroup scheduler gives a whole session one weight, so the lab's 31 nodes competed
as one. Each node now has a session of its own. The gain of that change alone was not measured.

Small runs are not immune. At a load average near 60, one system test failed on a single lost packet: the active relay, heartbeat
thread included, was silent for about 70 ms for an unknown reason, and a standby took over. The test was left as it is.

## The client's interface

The segment process first owned the client namespace's TAP interface, so `restart segment` deleted the client's `eth0` for good. The
orchestrator owns it now, and attaches it to the segment like any other port.

## Readiness

The lab first waited until every engine was up in every group. With eight groups that never happens, because an engine serves at most
three. It now waits until each group serves and each engine is up in some group.
