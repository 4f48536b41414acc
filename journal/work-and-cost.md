# Keeping the reserve when work differs from cost, and while shares change

## The problem

Four scripts left calls silent after an engine's crash: 25 of 75 ringing calls, 50 of 50 calls beside another group's transcoding, 25 of 25 beside a dead group, and 183 of 783 after a group was added.
In each, something was admitted at less than its final cost, or against capacity that another group still needed.

## Options

All were decided by argument, and the chosen ones checked with those scripts.

| Question | Option | Result |
|---|---|---|
| Who knows a call's work | The relay computes it from the codecs | Exact, but it repeats the engine's choice of routes, and the agent's capacity is counted in calls. A mixed pool would need a cost per engine in every plan |
| | **The engine, per group, on its control thread** | The offer then precedes the acceptance on the same connection. The relay and the log stay as they are |
| A burst of setups | The engine refuses beyond the share less the reserve | It does not know the reserve in work. From the converted quotas, one engine at 15 and one at 180 would give a limit of 8%. With a strict limit it refuses the last calls that fit, and with the wrong error |
| | **The relay checks the reserve again at the acceptance** | Only if a quota has fallen since the setup, so other setups pay one comparison. 30 simultaneous setups for 20 places end as 20 successes and 10 `no_capacity` |
| A ringing call | Charge the engine's most costly codec | AMR-WB costs 33, against 4 for the usual G.722 |
| | Put the added codecs into the unanswered leg | Engines of release 0.3.0 and the agent would start transcoders for them |
| | **A field with the possible conversion** | Older engines ignore it |
| A share falls | The engine estimates the group's need from its keepalives | It lacks the failure domains, acts on stale totals, and cannot stop the group from admitting calls into what it has kept |
| | **The relay retains what its reserve needs** | It uses the same function as admission. The engine must say that the reduction is no loss of capacity, or an overloaded engine would stay overloaded |

## Wrong guesses

- The first design kept the ledger in the relays' units. A transcoding group then seemed to hold only a quarter of its share, and the other group could have retained the rest.
- The tolerance of 2% for new offers applied in both directions. With 20 engines, the reserve is 5%, so an offer that is 2% too high takes 40% of it. The margin is now only below the exact value.

## What remains

- An update of a call in progress may use the reserve, as before. That includes an answer that needs a conversion which its offer did not suggest.
- The agent's work is its calls' cost. A client that transcodes on rtpengine has to state a higher `cost`.
