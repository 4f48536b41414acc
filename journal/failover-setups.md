# Setups during a failover

## Problem

A takeover is over in about 20 ms, but the slowest setup took over 250 ms. A crashed relay sends no reset, so the HTTP client
waited for its timeout. That timeout cannot be short: a correct answer may wait for the 100 ms drain interval, and repeating
requests at a slow relay overloads it further.

## Decision

The client keeps its timeout. Once a setup has waited 15 ms at a relay that answers nothing, it also reads the other relays' status
every 5 ms, and moves to the one that has become the active. A status read needs no commit, and costs the slow relay nothing.

10,000 calls and 2,000 setups/s on the segment, with the active killed. Seeds 1 to 3, alternating, on eight cores of a shared machine:

| Client | Slowest setup, ms | p99, ms |
|---|---|---|
| Timeout only | 253 / 255 / 256 | 229 / 226 / 222 |
| With role queries | 143 / 145 / 19 | 109 / 67 / 1.4 |

The aim was 75 ms, so two runs of three miss it. The likely cause was found by reading, not by a trace. A standby starts an endpoint's
drain interval at its next probe round, up to 50 ms after the active, and a takeover restarts the intervals that are running. A setup that
reuses a port just after its teardown was acknowledged then waits another 100 ms, and so do the responses behind it on its connection.
A fix has to tell the standbys which drains the active has finished; merely shortening theirs could break P2.

Over ng the address does not change, so the retransmission interval is what the proxy adds. The Kamailio example now repeats after 20 ms instead
of 100, for the same 2 s in total. Its effect on the slowest setup was not measured.
