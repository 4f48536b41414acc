# The etcd client

etcd and its record of the voters have since been replaced by [static voters](static-voters.md).

## Problem

A takeover waits for one read and one compare-and-swap. A member that has failed silently accepts the request and never
answers, and the coordinator repeats a request only after 50 ms, which is more than the whole lease.

## Options

| Option | Cost of a silent member | Load on etcd |
|---|---|---|
| Next member after a timeout | 50 ms | 1 request |
| Every request to all members | None | 3 requests, for each relay's 10 polls per second |
| Preferred member, the others after 5 ms or an error | 5 ms | 1 request while that member answers within 5 ms |

The costs are calculated; only the third option was built. It prefers the leader, found by a status request to every
member each 2 s, which also keeps the connections open. A member that answers first replaces it until the next status.

Copies of a compare-and-swap are safe because it compares the value, and no view is written twice. The losing copy
finds its own value in the failure branch, and the client reports that as success.

The gateway omits default values, so "the key is absent" is a response with almost no fields, and any JSON object from
a wrong server would read the same. An absent view lets a group start empty, so the decoder requires etcd's response
header before it believes that.

## Measurements

Three etcd 3.4 members on loopback with a 200 ms election timeout, on a 32-core machine at a load average of 60.
Requests were repeated as the coordinator repeats them.

| Case | ms |
|---|---|
| Read, 300 times: p50, p99 | 6.3, 28.8 |
| Compare-and-swap, 300 times: p50, p99 | 10.4, 34.6 |
| Compare-and-swap just after a follower was paused | 12.6, 9.8, 4.7 |
| Compare-and-swap just after the leader was paused | 217, 278, 262 |

I had assumed that a healthy member answers well within 5 ms. On this machine the median was above it, so most requests
were copied, which triples the load when etcd is already slow. The rate stays bounded by the coordinator's timers.

No client can hide the loss of the leader: it costs an election. That is the reason for a short election timeout, and
for keeping etcd off the relays' hosts.
