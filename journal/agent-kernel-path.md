# Taking the agent out of the packet path

## Problem

The agent received and sent every packet twice, on one thread. That thread saturated at 300 to 600 two-leg calls, depending on the
machine, where an engine is meant to carry 6,000.

## Design

rtpengine must keep seeing plain RTP on loopback, because existing installations bind it to 127.0.0.1. Two `clsact` filters therefore
convert between the tunnel and that RTP. The agent keeps its sockets, as the path for every exception and for a process without privileges.
Both paths call the same C functions on the same memory-mapped route, and every forwarding test runs on both.

| Question | Options | Choice |
|---|---|---|
| Delivering to 127.0.0.1 from another interface | `route_localnet` and `accept_local`, which weaken the host; a second address for rtpengine, which changes its configuration; `bpf_redirect_neigh` to loopback | The last: it attaches an output route, so the packet is never routed as input. The others were not built |
| Making room for the tunnel header | `bpf_skb_adjust_room` moves the headers, and leaves the checksum offload offset pointing into the pin token | Move the payload, in chunks of 256 bytes |
| A route that is reused while a CPU reads it | A hash map reuses a deleted element at once, which could put one call's audio under another's token | An array with a generation that is read before and after |
| A filter that outlives its process | It would keep an old epoch for good | A deadline that each tick renews |

## Cost

`agent_benchmark --benchmark_filter=forward_calls`, on an idle 32-vCPU AMD EPYC guest, rtpengine 10.5 with 4 threads, loopback, three runs.
The figures are the cores of rtpengine, the agent and the same load generator together, so softirq work counts wherever it runs.

| Two-leg calls | rtpengine alone | Behind the filters | Difference per 1,000 calls |
|---|---|---|---|
| 1,000 | 3.83 / 3.85 / 3.97 | 4.53 / 4.38 / 4.12 | 0.70 / 0.53 / 0.14 |
| 2,000 | 5.32 / 5.42 / 5.62 | 5.98 / 6.26 / 6.13 | 0.33 / 0.42 / 0.25 |
| 3,000 | 6.81 / 6.77 / 6.58 | 7.19 / 7.30 / 7.31 | 0.13 / 0.18 / 0.24 |

The target was 0.4. The median misses it at 1,000 calls. The last row understates the cost, because rtpengine's threads no longer sleep there, and
save wake-ups as their work grows. Neither side lost a packet at 3,000 calls; each lost about 0.1% in one run at 2,500.

With 2 threads rtpengine saturates before the load generator does (shared Intel guest, one run). Its limit shows as delay, long before any loss:

| Mean delay in ms, by calls | 1,600 | 1,700 | 1,800 | 1,900 | 2,000 |
|---|---|---|---|---|---|
| rtpengine alone | 1.0 | 9.2 | 2.6 | 2.5 | 12.4 |
| Behind the filters | 1.8 | 26.0 | 14.8 | 17.5 | 20.0 |

The pair at 1,700 was evidently disturbed. So without a queue the agent reaches 1,600 to 1,800 calls of rtpengine's 1,900 to 2,000, which brackets the target of 90%
but does not show it. In another run neither lost a packet at 2,200. The filters cost 0.17 to 0.34 cores per 1,000 calls in that run, from 1,400 to 2,200 calls.

## What went wrong

**Half of the input stayed in user space, and every test passed.** The filter expected each leg on its own tunnel port, as the mock relay sent
it. The real relay sends both legs to the first leg's port. The fallback forwarded them correctly, so only a profile of the SIPp run showed it: 0.43 cores
in each agent. A system test now drops all media at the agent's sockets with nftables, and still requires audio in both directions.

**The first version cleared the UDP checksum,** because the workers sent none. The XDP forwarder sends one, so the filter now updates it.

## Prepared calls without tuning

The previous pool copied the codecs of current sessions, and had a configured size. So an idle engine, which gets most of a failed engine's calls,
had none. rtpengine forwards formats that it does not know, and the agent renumbers payload types anyway, so one template with ten unknown formats serves
every call that is not transcoded or recorded. The pool simply fills the free capacity, which also replaced two separate capacity checks.

Querying thousands of idle calls every second, as before, was not an option, and letting them time out would have rtpengine log 100 of them per second.
They get an RTCP keepalive instead. Connected sockets report a lost call by its ICMP error, which removed all queries.

With 4,800 calls on two rtpengines and one killed, the worst gap of a full-rate stream was 378 and 339 ms with `prepared_calls = 0`, and 56 ms
by default (one run; shared machine). Before these changes it was 1.4 s.

## Twenty engines

`benchmarks/peer/engine_failure.py`: 20 rtpengines on one machine, 80,000 calls with a packet every 4 s, and 400 at the real rate.

| Relay workers | Machine | Worst gap of a full-rate stream, ms | Re-pins after the kill |
|---|---|---|---|
| 2 | Idle | 979 / 1,166 / 921, and 40% loss before the kill too | 1 |
| 8 | Shared, load average 30 to 70 | 54 / 40 / 65 | 1 |

Two workers were too few here: each stream's first packets need one, and on veth a worker also runs the engine's receive path. With eight, two
things remain unexplained. Every run had one more failover before the kill, while the machine started its engines or set up about 10,000 calls per
second. And in two runs of three, at least one packet missed its successor's send time 1.8 or 2.7 s after the kill. The client does not tell a lost packet from a
full-rate one that is over 20 ms late, and the worst delays were 57 and 40 ms.

SIPp with 3,000 calls first failed with about 15,000 gaps above 100 ms in each of three runs. Its audio threads had 8 CPUs, and their system calls now run
the relay's and the agent's programs. With 12 it passed, in one run on another machine.
