# Drivers and fabrics that break the relay's assumptions

## Problem

The XDP port had run on veth and on emulated NICs only. A reading of the drivers' source and of the fabrics' manuals found five cases in which
the default settings silence calls while the relay reports itself healthy. Each has the same cause: the relay took "the frame was handed
over" for "the frame was delivered". No physical NIC or switch was available, so every figure here comes from the real programs on veth,
with a bridge rule that imitates the cited behavior. Ten echo calls, default timers, a busy host, one run unless stated.

## A frozen virtual MAC

EVPN's duplicate detection pins a MAC after five moves in 180 s. A new active then got no probe reply, took that for its own fault and handed
over, four times per second for good. Under 1% of the audio arrived.

| Option | Result |
|---|---|
| A budget of voluntary handovers | Not enough alone: five crashes or five operator commands reach the limit too, and a takeover cannot be refused. Not built yet |
| Fall back whenever the engines are silent | Rejected. All engines being down looks the same |
| Keep testing the virtual MAC | Rejected. Only a move can freeze it, so one answered test per epoch is proof |
| **A pair of requests per round, one from each MAC, until the first reply to the virtual one** | 99.7% and 99.8% of the audio after a crash, with worst gaps of 53 and 23 ms, and one takeover each |

The rounds are 5 ms apart, so that the third miss comes before the 33 ms of silence that make an active hand over. A dead link answers neither
request and counts for nothing. A fabric that merely needs over 15 ms to move the MAC also causes the fallback, which is then the faster way.

The first design forgot the next takeover. The neighbors' caches then hold the dead relay's own MAC, and the usual rotation of announcements needs 4 s
for 16 addresses. Every relay now records which MAC the last authentic announcement named, and a new active starts from that fact.

The fallback needs neighbors that accept announcements, and a fabric that does not also freeze the IP. The interval in which a returning virtual MAC
is announced exceeds the default rate of Dynamic ARP Inspection, as a start-up does.

## A link that goes down

The switch forgets the port's addresses and floods every call to all hosts of the VLAN. The relay noticed only by silent probes. With 50 calls, another
host got 157 of the SBC's RTP frames (321 with a lease of 100 ms). With a handover on the kernel's report of the carrier it got 12, 12 and 10, about 5 ms.

Polling the carrier would take the routing lock 500 times per second. A netlink subscription costs nothing, but the kernel limits non-urgent link events to one per
second; a second failure within that time is still found by the probes.

## A CPU without a transmit queue

`mlx5e_xdp_xmit` and `i40e_xdp_xmit` use the CPU number as the queue index, and the kernel frees the refused frame without telling the sender.

| Option | Why not |
|---|---|
| Confine the workers to the low CPUs | Those serve the interrupts, and a cpuset may exclude them |
| Refuse to start | mlx5 has at most 64 channels by default, so every larger host would be refused |
| **Send socket buffers from the workers** | Chosen. The stack then picks the queue. It loses the batched transmission, which affects only frames that need a worker |

A bond that balances turns `XDP_TX` into such a redirect too, on the interrupt's CPU, so it gets generic mode. The choice depends on the driver's name, so the model on veth cannot show it;
the tests give the policy a description of each NIC. Frames that a driver refuses for a full ring are still not counted.

## Headers outside the first buffer

With jumbo frames, mlx5 on Linux 6.12 gives the program an empty first buffer, and the program passed every frame to the host. It now copies the headers with
`bpf_xdp_load_bytes` and steers by the same function. The first attempt failed verification, because a header on the stack must be aligned, unlike one in a packet.
Such frames cannot be rewritten in place, and `bpf_xdp_pull_data` needs Linux 6.18, so the automatic mode prefers generic XDP for that driver and MTU.

## An embedded switch

An SR-IOV NIC forwards by registered address. Every relay registered the virtual MAC, so a standby captured the frames of the engine on its host.
Registering only when active would put the NIC's firmware on the takeover path, and detecting SR-IOV from sysfs would be a guess that no test here can check. So the interface is promiscuous,
and the address is registered only by the active and its successor, on a thread of its own. Whether each vendor's embedded switch passes unregistered addresses
to a promiscuous function is not verified; where it does not, a takeover waits for the registration.

## Unfinished checksums

Between guests of one hypervisor, a UDP checksum holds only the pseudo-header's sum, and generic XDP sees it so. Workers now accept that value, which lets one in 65,536 corrupt packets pass.
The same line in the XDP program looked obvious and is wrong, by reading: the socket buffer still asks the NIC to finish the checksum at the old offset, which lies in the tunnel header after the rewrite.
So those packets go through a worker.
