# Replication and engine control on two networks

## The problem

With votes on both networks, an outage of the control network no longer ended the lease. But the active still evicted its standbys
for lag and declared every engine down, because both protocols ran only over TCP. Anchors now need an engine's receipt, so they
were held too.

## Options

| Option | Outcome |
|---|---|
| A second TCP connection to the media address | A relay's media address has no kernel stack behind it on the segment. Switching connections also costs an inventory per engine and a new replication session |
| Ignore silence on the control connection | Forwards steady streams, but no anchor commits, and an engine that fails meanwhile cannot be replaced |
| Send everything on both networks | Puts every log entry through worker 0, always |
| Repeat only what TCP has not acknowledged in time | Built. The protocols above it do not change, and see no reconnection |

The first three were rejected on paper.

The datagram key travels in the TLS connection, so the link needs no handshake, and old datagrams cannot be replayed into a new link.
The price is that no link can start during the outage. There are no keepalives on the media network while TCP works, because
with many engines they would wake the control threads all the time. The window starts at two datagrams, because a peer that is busy
with a re-pin looks like a stall too.

## Results

400 calls on the segment, four runs each on a shared machine. Median of the worst gap.

| Scenario | TCP only (two runs) | Between relays only | Relays and engines |
|---|---|---|---|
| Control network down for 1 s | 824 ms | 884 ms | 10 ms |
| The same, then the active crashes | 1,124 ms | 1,000 ms | 35 ms |
| Down for 150 ms, then the active crashes | 92 ms | 81 ms | 31 ms |
| 70% loss for 1 s | 305 ms | 207 ms | 26 ms |

The first two columns come from two wiring mistakes in the daemons, which the simulation could not see because it wires the same
classes itself: the relay read its media address before it was set, and the engine's media thread did not signal received datagrams.

With 120,000 calls on an idle machine, an outage of 3 s gave worst gaps of 25, 26 and 29 ms. The third run failed: it evicted a standby as silent,
and 11 streams counted as having gaps although no fault affected them. That run was not analyzed.
