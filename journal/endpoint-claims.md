# Any group takes any call

## Problem

A group knew only its own legs, so `sbc_prefixes` had to give each SBC to one group. A call between two groups' SBCs was refused: three calls in four with four groups.
Listing a prefix in both groups sent a stale call's audio to a reused port (25 of 25 packets). Moving a prefix muted legs, and
[still misdelivered](bugs/moved-sbc-prefix.md). The missing fact was which group has an endpoint.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Chain two half calls | Twice the packets for almost every call, and the proxy must know the callee's group before it forks |
| One leg per group | Every update and re-pin becomes a transaction of two groups |
| Send only while the SBC sends | The old leg goes on for a timeout after the reuse. It also mutes early media and listeners |
| Broadcast each claim | Each setup waits for the slowest of all groups |
| Leases with a timeout | A group that is cut off from the home would have to mute its calls |
| **A register per endpoint at a home group** | [docs/fleet.md](../docs/fleet.md) |

## Claim first, or log first

The first design logged the rule with a pending leg, claimed in parallel with the engine's acceptance, and reverted on a timeout. I dropped it before writing code:

- An update that moves a leg would mute it while it waits. If the home is down, the revert then needs a claim of the old endpoint from the same home, so a refused re-INVITE would end the call's audio.
- A new active would inherit pending claims of unknown age. One that the SBC had given up would revoke the call that has replaced it.

So a request waits, unlogged, until it has its grants. That costs a call on an engine one round trip more, and leaves tentative changes and the flow table alone.
The waiting request is executed again for each step. Without that, the second copy of a retransmitted setup could revoke the next call on its port, after the first copy's call had ended.
Pending legs remain only where no request can wait: after a start from disk, after a declaration, and in a revert.

A claim can now fail while an earlier leg of the same group still has the endpoint. So a claim stands for its group's earlier ones, and the holder's group,
not the register, compares `request_order`. That group also has the leg's direction and RTCP layout, so all local rules of precedence apply unchanged.

## Moving a prefix

My first rule was that the new home opens once every group has reloaded and repeated its claims. Relays reload one by one, so a takeover can return a group to its old configuration.
It then gets a grant from the old home after it has repeated. Hence two rounds: all confirm, and only then all repeat. A grant that was delayed across a repetition has the same effect, hence sessions.

A repetition is an ordinary claim that the closed home accepts. Letting it overwrite the register looked simpler, but a duplicate would overwrite a later grant.

## A group that is gone

A declaration that had to be made at each group, and withdrawn at each, would fail halfway. It is a generation number instead, which every datagram spreads.
The group itself raises it again, and voids its claims as after a start from disk. If it returns with an intact journal, its legs send for one round trip before it learns of the declaration.
Muting every group after each outage of 700 ms would close that, but would make each such recovery depend on the other groups.

## Cost

The goal was a cost per setup that does not grow from 2 to 32 groups. The number of messages does not, but the time does, by 27%, as batching declines.
`claims_benchmark` gave these µs per call on the active, as the median of three concurrent runs on a busy machine:

| Homes of the legs | 1 group | 2 | 4 | 16 | 32 |
|---|---|---|---|---|---|
| The call's group | 23 | | | | 33 |
| Other groups | | 57 | 62 | 67 | 72 |
| Any group | | 66 | 59 | 79 | 81 |
| Other groups, an earlier single run | | 56 | 63 | 63 | 63 |
| Any group, the same run | | 48 | 57 | 80 | 69 |

So the noise is about as large as the growth. Delaying messages to fill datagrams would add to the latency of every setup, and was not tried.

The first benchmark ran only the fleet's own groups in its process, and went from 40 to 63 µs. Its baseline without claims grew too, from 24 to 31 µs, because the groups shared the caches.
It now always runs 32 groups, divided into fleets.

## Checks

`models/claims.pml`, with a counterexample for each of 18 rules:

| Bounds | States | CPU time |
|---|---|---|
| Three calls in three groups; in two | 59,856; 17,359 | 2 s each |
| Two calls, a moved prefix | 831,894 | 4 s |
| Two calls, lost changes | 27,616 | 1 s |
| Both together; three calls with lost changes (run once, not in the tests) | 7.1 M; 16.0 M | 28 s; 89 s |

The model has neither declarations, nor a claimant that loses changes. `tests/fleet/random_order_test.cpp` runs the code with the latter, and with delays of up to 4 s. Its first run found a crash:
a request remembered that its previous home had been unavailable. A review found that a setup could revoke one endpoint and then be refused for the other, so revocations now wait for all homes.
The simulation found that a re-INVITE of a pending leg was refused although it changed no endpoint.
It also found that such a re-INVITE confirmed the leg too early: its teardown was lost, another group's call used and released the port, and the grant then
resumed the stale leg. A pending leg now stays unconfirmed. The price is that a leg whose SBC sends nothing needs another update after the grant.
