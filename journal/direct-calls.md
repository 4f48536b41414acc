# Direct calls

## Problem

Every call needed an engine, although most only pass packets between two SBCs. Each packet crossed the relay twice and an engine once, and an engine's crash interrupted calls that had no use for it.
docs/media.md describes the result, and docs/peer-comparison.md compares its cost with rtpengine's.

## The peer leg as a source

A direct leg's `Stream` gets the other SBC's packets under a token, as it gets an engine's under a pin token. So anchors, positions, digits, RTCP and takeovers needed no second implementation, and a move is a re-pin.

| Question | Options | Decision |
|---|---|---|
| The token | Derive it from the call's key, so that nothing is replicated | Rejected. After a return from an engine, it would match the earlier direct anchor, which the engine's uncommitted first packet has already passed. Each direct period has a random token in the rule |
| Moving onto an engine | Switch with the commit, and undo if the engine refuses | Rejected: a refused `start recording` would cost audio. The rule has both tokens until the engine accepts, and `FinalizeRules` ends the direct route |
| Capacity for a move | Use the reserve, as an update of a pinned call may | Rejected: moves could then use up what P3 needs. A move is admitted like a setup |
| An ng offer that permits transcoding | Decide at the answer | A full pool would refuse the answer, which a proxy cannot send elsewhere. Such an offer holds an engine until its answer |
| Different payload types on the legs | A map in each `Leg` | 16 bytes did not fit its cache lines. The maps are in a side table, and the kernel's entry has the one type that it forwards |
| A new active's fence without engines | An ICMP echo to an SBC | Rejected: a reply does not show that the receiver's guard has seen the epoch. A signed ARP request carries the epoch |

## Between workers

Slots are steered by port, and the legs of a call usually have consecutive slots, so they belong to different workers. Changing the steering would have broken the position exchange with release 0.2.0.

The first worker writes the tunnel frame that an engine would return, and the second handles it like a received one. So holding, switchover forwarding and the stall rule apply unchanged.
A ring of fixed-size frames for each pair of workers would need memory in proportion to the square of the worker count. The queues hold batches instead, which are limited by their total size.

A direct packet therefore costs the workers about as much as the two hops of an engine call. The lab's planner first assumed half of that, and gave 12 M packets/s four workers. They delivered 1.4 M.
The legs of a call later got [one worker](packet-cost.md#both-legs-on-one-worker).

## Cost in the kernel

A prototype kept the peer's outbound state in the entry of the receiving leg, and cost as much as one tunnel pass. That would give one `Stream` two owners, since the peer's worker may be another one.
The program therefore locks both entries, and the second one is a further cache miss.

`xdp_benchmark` with 120,000 legs in consecutive slots, at 400,000 packets/s. The figures are the median softirq time per packet in ns, and the variants alternated. All other cores were busy, and the host took up to 30% of the CPU time,
which made the mean useless and led to the median. Runs that lost over 1,000 packets are left out. A direct call has half the packets of one through an engine.

| Variant | Direct | Through an engine | Decision |
|---|---|---|---|
| Both entries, one after the other | 704 / 697 / 666 / 649 | 505 / 500 / 508 / 498 / 476 | |
| Load `peer_slot` before the payload's checksum | 688, against 685 | | No gain: the second miss still follows the first |
| Always load the entry of `slot ^ 1` | 565, against 685 | 528 / 506 / 521, against 498 / 466 / 492 | Rejected: one call with one leg changes the parity of all later ones |
| A table of one-byte offsets, written each time a leg is lent | 626 / 649 / 582 | 520 / 524 / 530 | It added 15 to 50 ns in the worker |
| **The same, written only when the peer changes** | 601 / 623 | 512 / 515 | 10% less for direct calls, and 3% more for the others |

With the worker's 78 ns, the one undisturbed run of the last variant gave 1.43 M packets/s per core, or 14,300 calls. Through an engine it gave 1.53 M, or 7,600 calls.

Under steal time, direct runs lost packets more often than the others. A packet stays in the kernel only if both of its legs are there, which probably slows the recovery from a stall. I did not confirm that.

## Defects that the simulation found

| Defect | Seeds | Fix |
|---|---|---|
| A packet that the sender's network delayed or duplicated across a move started the new anchor, so the receiver got 20 ms of audio twice or out of order | 2 of 200 | For 100 ms, audio of the previous anchor's SSRC is still checked against that anchor |

Three other differences from an engine's stream remain, and the checker allows for them:

- An SBC goes on sending while no relay is active, and no node sees how much. After a minute of that, the sequence number steps by 3,000 or more, as after any network outage.
- The rest of a digit waits up to a ptime for the packet that a move has lost, and a reordered repetition of its end can be dropped.
- A move just after a switchover drops the rest of a digit, as any change of both relay and source does.
