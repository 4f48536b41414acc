# A hung receive queue was never detected

**Found by** reading. The link check uses a few fixed flows, so a NIC queue to which none of them hashed could drop its share of all calls while the relay stayed healthy.

**Fix.** Peers answer from a rotating source port. The rotation stops at a port that goes unanswered while the previous one is answered. Two peers must agree, because
a flow that one peer cannot deliver may be lost in that peer's own bond, and a handover would then go to the faulty relay.

**Cost.** 133 requests per second to each peer, and their replies. A group of two relays is still not covered, and no physical NIC was tried.

**Tests.** `ReceiveQueueMonitorTest`.
