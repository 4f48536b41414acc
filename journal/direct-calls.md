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

## Defects that the simulation found

| Defect | Seeds | Fix |
|---|---|---|
| A packet that the sender's network delayed or duplicated across a move started the new anchor, so the receiver got 20 ms of audio twice or out of order | 2 of 200 | For 100 ms, audio of the previous anchor's SSRC is still checked against that anchor |

Three other differences from an engine's stream remain, and the checker allows for them:

- An SBC goes on sending while no relay is active, and no node sees how much. After a minute of that, the sequence number steps by 3,000 or more, as after any network outage.
- The rest of a digit waits up to a ptime for the packet that a move has lost, and a reordered repetition of its end can be dropped.
- A move just after a switchover drops the rest of a digit, as any change of both relay and source does.
