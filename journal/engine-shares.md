# Fixed shares of engines, and limits per SBC

## The problem

Engines negotiated their quotas from each group's reported demand, and chose up to three groups each ([quotas.md](quotas.md)). That was needed because
an SBC could use only its own group, so the groups' loads differed by a factor of five. It had two known issues. Each group reserved its largest quota, and those
added up to several engines, so eight groups on 40 engines refused calls from about 91% of the pool. And an engine that was finishing one group's calls visited no
other. Now that any group takes any call, the loads follow the proxy's hash, and are known in advance.

## Options

| Option | Sum of the reserves | Cost |
|---|---|---|
| Keep the negotiation | Several engines | About 300 lines, whose result depends on the order of restarts |
| Each engine serves one group | One failure domain per group | None. An operator can still choose it, by listing one group |
| Every engine gives every group a weighted share | One failure domain | One connection per relay, and probes from every active |

The last was chosen. In the pool model, eight groups with Zipf loads and matching weights refuse nothing at 95% of the capacity outside the reserve, on 20, 40 and
160 engines. The price is that an idle group's share stays unused, and that a lasting change of the loads needs new weights.

## What stays

The ledger of offers and commits. A weight, and an engine's own estimate of its capacity, can change at any time, and a group that is cut off may still use
its old quota. So a share rises only by what the other groups have confirmed as released.

`Demand` is now `Keepalive`, but it still carries four totals. The first plan was to send none. An engine of be5dbd4 takes a group without totals for one that needs all
of its present quota, and also gives it an equal part of what is free. By that arithmetic, an upgraded group would have taken every free unit from the groups that were still on be5dbd4.

## Limits per SBC

A call counts for the SBC of its first leg, which is the one that started it. Counting both legs would let a dialler use up the limits of the SBCs that it calls.

| Question | Options | Chosen |
|---|---|---|
| What an SBC is | Each media address; a named list of prefixes | The list. A large SBC has many addresses |
| Where calls are counted | Per address in the table; on the active, after a scan; per SBC on every relay | The last. A sum over the addresses of a prefix has no bound, and a scan would delay a takeover. Without limits it costs one comparison per change |
| What uses the rate | Every attempt; admitted setups | Admitted setups. Otherwise a retry storm would keep its SBC at zero, and a setup that waits would be charged repeatedly |
| The scope | The fleet; one group | One group. A shared count would put a second group into every setup |
