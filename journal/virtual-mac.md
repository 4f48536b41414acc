# One MAC for the virtual IPs

## Problem

Each relay answered for the virtual IPs with its own MAC, so a takeover had to change every neighbor's ARP cache. Behind a router that
ignores gratuitous ARP, audio stopped for 13 to over 42 s. `adopt_mac` let the new active claim the failed relay's MAC, but that relay took it
back when it restarted (4 s of silence). The active also broadcast 32 announcements per second forever, twice the default limit of Dynamic
ARP Inspection.

## Decision

As in VRRP, the MAC belongs to the role. Only frames that pass the lease check use it, so neither a restarted nor a resumed relay can attract
traffic. `tests/system/test_fencing.py` puts a Linux router with `drop_gratuitous_arp` in front of a phone, and requires audio within 500 ms
of a restart, a switchover and a crash. Steady announcements fell from 32 to 1 per second.

| Question | Choice | Reason |
|---|---|---|
| Which frames have it as their source? | ARP, and everything toward the SBCs | The switch then learns from the first RTP packet, even if it drops the announcement |
| And toward the engines? | The relay's own MAC | An engine that replies to the source MAC then reaches the relay of the epoch that it names |
| When does it move in a switchover? | 4 ms after the successor begins | An engine that uses ARP would otherwise send frames of the old epoch straight to the successor, which must drop them. This was reasoned, not measured |
| How does a standby test its port? | With a third address | Sending from the virtual MAC would take the active's traffic |
| What if the test fails? | The link counts as down | An exit would lose a copy of the table, and the test keeps repeating until the switch is corrected |

## Other ARP traffic

Reading the code for other sources of ARP found three. The link check asked both peers and the gateway every 15 ms whenever no probe
was answered; peers now get UDP echoes, and ARP begins only when they are silent too. Every worker repeated its own requests for a dead neighbor; one
request per interval now serves all. Neighbors that were resolved together were refreshed together; their intervals now differ.

A hard limit on all ARP was rejected: at 15 frames per second, a starting relay would need over 10 s to resolve 160 engines, and a link check
that is refused its request would report a healthy link as down.
