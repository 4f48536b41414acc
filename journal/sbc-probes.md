# Probing the SBCs

## The problem

A relay knew its link, its gateway and its engines, but nothing about the path beyond. Two faults followed from that:
[an outage of that path reaped its calls](bugs/gateway-outage-reaps-calls.md), and [delay beyond the gateway outlasted the drain interval](bugs/path-slower-than-drain.md).

## Options

These were decided by argument. [docs/media.md](../docs/media.md#sbc-probes) has the result.

| Question | Option | Result |
|---|---|---|
| What shows that an SBC is reachable | Media of its other calls | Tried earlier: an SBC's last calls are never reaped |
| | RTCP's round trip | Only while the SBC sends reports, which an ended call does not |
| | ICMP echo for all | An SBC on the link may filter it, but must answer ARP |
| | **The existing ARP refreshes on the link, and ICMP echo beyond it** | No further ARP, which switches limit |
| Where the routed addresses are kept | As entries of the neighbor table | Begun, and dropped: announcements and the link check visit a fixed number of entries per round, so thousands of SBC addresses would delay both |
| | **A map per worker** | It changes only when a leg's address does |
| How a reply is matched | A shared record of the last request, as for ARP | Collisions lose samples |
| | **The send time plus the relay's incarnation, as identifier and sequence number** | Exact, without state. A blind forgery succeeds once in a million |
| What happens to the legs of a silent SBC | They are never reaped | A retired SBC would hold capacity for good |
| | **The hold timeout** | The timeout of any call from which nothing is expected |

`PathDelays` scanned all its samples for each drain. That was harmless with a few slow neighbors, but every SBC across a WAN now has a sample, so it removes expired ones once per lifetime.

## What remains

- An SBC that answers no probe has neither protection, and a relay that started during an outage takes the SBC for such a one.
- The calls of a crashed SBC hold their capacity until it has answered again for an idle timeout, or for the hold timeout.
- An address on the link counts as having answered only from the first ARP packet after its first leg. If it was already resolved, that can take 10 s.
- An outage is noticed after 13 s, so a shorter idle timeout does not wait for it.
- These probes were too slow to decide a handover. The [delivery score](delivery-score.md) added faster ones.
