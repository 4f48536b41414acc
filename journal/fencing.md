# Fencing a previous active relay

## Problem

A relay can be paused between its lease check and its send. When it resumes, its ARP moves the virtual IPs back and its
RTP steps sequence numbers backward. SBCs know nothing of epochs, so the network must drop those frames. The rule is
simple (docs/network.md); the decisions were about order, trust and state.

## Order across threads

The segment reads each relay queue from its own socket, on several threads, in rounds of 0.4 ms. With only a shared
atomic epoch, three races remain:

1. An old frame passes the filter, waits in an output buffer, and is delivered after the announcement.
2. In a planned switchover, the announcement overtakes the previous active's last frames, which are then dropped.
3. The new active's media overtakes its own announcement, and is dropped as unannounced.

| Option | Fixes | Assessment |
|---|---|---|
| Filter each output buffer again before sending | 1 | Loses packets in a switchover |
| One shared, locked output buffer per destination | 1 | The lock of a relay queue would be held during every send |
| Let media raise the epoch | 3 | 16 bits cannot give the full epoch |
| **Defer frames of a newer epoch, and change the epoch with the relay threads locked** | 1, 2, 3 | One uncontended lock per round |

Only the last was built. I first planned the second filter pass, and saw races 2 and 3 only when I traced a switchover
through it. Now a queue stops at its first frame of a newer epoch. One thread locks the threads that serve relays,
drains and sends what has arrived under the old epoch, sends the announcement, and then the deferred frames. Two tests
run 297 switchovers with no loss or reordering, and 198 takeovers with no old frame after the announcement. Frames that
`impair` delays are classified again when they are released.

A Linux bridge has no such barrier. Each CPU filters and forwards a frame in one pass, so the races are short but exist;
I have not measured them. The same holds between the queues of one receiver: it can read an old frame on one queue after
the announcement on another, although the frame arrived first.

## Trust

The ARP padding has a tag, which relays verify. The guard does not: it learns only from relay ports, and verification
would put the cluster secret on the switch. A test shows that an announcement from another port changes nothing.

## Hook

AF_XDP transmission bypasses tc egress, so the filter is on the bridge side. I chose tc ingress over XDP because a tc
filter outlives its process without a pinned object, sees frames with the VLAN tag removed, and coexists with other
filters. A restarted guard finds the installed program's map by identifier and reuses it, so it never overwrites an epoch
that was learned while it was down. One table of 22 frames tests both the C++ and the BPF filter.

## State

Holding an announcement until its epoch is on disk would add two `fsync` calls to every takeover, and a stalled disk
would block it. A background thread writes the file instead. The cost: after a power loss within that window, the guard
knows the previous epoch until the next announcement, and only the lease stops the previous active. An unreadable file is
ignored with a warning, because announcements restore its content.
