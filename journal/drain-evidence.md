# A drain ends on evidence

## The problem

A drain was a timer, whose length came from earlier probes. Independent tests broke it three ways, two of them without any fault:
[a stall that had just begun](bugs/stall-outlasts-the-drain.md), [an SBC's own ARP requests](bugs/arp-requests-stop-the-measurement.md), and [one slower reply](bugs/delay-spike-erases-the-samples.md).
In each case the relay had no sample, and no sample meant the shortest drain.

## The design

A probe has the DSCP of the media and queues behind it. So the reply to a probe that left after a leg's last packet shows that this packet has left the path.
The timer stays, for paths that reorder. [docs/media.md](../docs/media.md#the-drain) has the rules.

## Options

These were decided by argument, and by the tests that are named.

| Question | Option | Result |
|---|---|---|
| What ends a drain | A longer constant | Every teardown pays for the worst stall, and a longer stall still wins |
| | The timer, read anew as samples arrive | The first sample of a stall arrives after the old timer has expired |
| | **The timer and a later probe** | No cost while the round trip is below 50 ms, because an address with many legs already gets a probe every 50 ms |
| An SBC without ICMP | Wait for the timeout | Each of its teardowns takes 1.5 s |
| | The replies to the ordinary ARP requests | A reply does not name its request, and the gateway is asked every 200 ms. In a stall, the reply to an earlier request passes for a later one |
| | Count the open ARP requests | One lost request shifts every later reply, for as long as requests continue |
| | **An ARP probe with sender address 0, one at a time** | Its reply has target address 0, so it is unambiguous. A lost one costs that SBC's teardowns up to 1.5 s |
| A new SBC behind the gateway | Take it for one without ICMP until it answers | A call that is shorter than one round trip has the short drain |
| | **Wait until 1.5 s after its first probe** | Only the teardowns of an address's first 1.5 s can be slower. The worker that sends that probe tells worker 0, which receives all replies |
| When a check gives up | 2 s after its own start, until the SBC has been silent for 35 s | Built first, and [blocked a proxy](bugs/dead-sbc-blocks-the-proxy.md) |
| | **1.5 s after the first unanswered probe** | Both cover every stall up to their timeout, and neither covers all teardowns of a longer one |
| The order of drains | One queue, as before | One dead SBC delays all teardowns by the timeout |
| | A queue per address | Every poll visits hundreds of queues, and a response with two legs waits in two |
| | **A second queue for what outlasts the interval** | Each poll looks at two fronts. Slow SBCs still delay each other |
| Who checks | Only the active | A teardown that is repeated after a takeover is answered while the stall goes on. `NewActiveWaitsForThePathOfItsPredecessorsTeardown` |
| | **Every relay** | Three probes instead of one, for an SBC with few legs |
| Round trips above 1 s | They lengthen the timer | One pause of 3 s would make every teardown take 4.5 s for the next 35 s |
| | **They lengthen only the check's timeout** | A path that is always that slow needs that long for the check anyway |

## What remains

- A stall of over 1.5 s, or a queue that holds one flow and lets the probe pass. The first looks like loss, and the second like an empty path.
- A delay beyond the gateway, if the SBC answers no ICMP echo. `drain_interval_ms` must cover it.

## The simulated stall

The episode `stalled_sbc_path` held the packets to an SBC for up to 1.5 s, mostly with a crash. The commit "Remove the episode with a stalled path" took it out, because 2 of its first 25 seeds failed. It is back since both causes were fixed.
Seed 17 is [a restart during the stall](bugs/restart-in-a-stall-skips-the-path-check.md), with a single relay. Seed 21 was [a wrong check](bugs/checker-expects-a-drain-after-an-ng-delete.md).
A first version also failed the check that the cluster settles within 5 s, because one stall lengthens that SBC's drains for 40 s.
