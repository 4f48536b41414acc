# The delivery score, and a silent link

## The problem

Whether an active handed over was decided by six health values and two functions with nine timers. Each grey failure had added one, and four remained open: a loss
under 5% of the round trips (relay or engine), an SBC that only the active could not reach, and a drain with no reachable target. Jitter on the whole network caused a switchover every 10 s,
because only the active probed often enough to see replies overtake each other. A cut media link cost 72 to 93 ms: 33 ms of silence, up to 50 ms until a standby's next probe, and one lease.

[elections.md](../docs/design/elections.md#an-active-in-trouble) has the result. It replaces the fixes of [lossy-media-link](bugs/lossy-media-link.md),
[needless-engine-switchover](bugs/needless-engine-switchover.md), [no-handover-during-a-gateway-outage](bugs/no-handover-during-a-gateway-outage.md),
[paused-engine-seems-lossy](bugs/paused-engine-seems-lossy.md) and [ended-loss-delays-an-eviction](bugs/ended-loss-delays-an-eviction.md).

## Options

Those without figures were decided by argument.

| Question | Option | Result |
|---|---|---|
| What is compared | The best standby's score less the active's | With 80 probes per second and 19% of shared loss, a standby's estimate has a standard deviation of 2%. The best of two exceeds the margin of 0.5% most of the time. After a shared failure, the first relay to notice hands over |
| | **The standby's lower bound less the active's upper bound** | One rule covers noise, the order of detection and the order of recovery |
| How a standby learns enough | It always probes as often as the active | Three times the probes, and no idle CPU |
| | **It does so while the active suspects a fault** | Costs one heartbeat, which overlaps with the 10 ms |
| Engines | Reachable quota divided by load | It misses refused setups, refused codecs and the reserve. With 24 calls on a quota of 20, the handover would take 280 ms of the promised 300 |
| | **The ratio of engine counts, while the control thread reports a shortage** | The recorded fact instead of an estimate. So the published score leaves the engines out |
| A silent SBC | Its share of the legs | 500 ms would need a share of 13% |
| | **0.75 times the other legs' share** | 150 ms of detection and at most 170 ms of integration |
| SBC probes | ARP | Trips dynamic ARP inspection, as found with an earlier implementation whose code was not kept |
| | **ICMP echo, for addresses with 1/32 of the legs** | At most 640 probes per second and worker, however many addresses there are |
| A silent link | A score of 0 in the integral | 40 ms more, so two packets are lost |
| | **A timeout of its own, on all round trips** | Engines alone pause for 10 ms too often. The peers' echoes, every millisecond during a silence, make a false one need a real stall of the link |
| The budget | 10 s between switchovers | 18 moves in the 180 s in which a fabric allows four |
| | **5 s, tripled by each further handover** | Four moves, and a second, unrelated fault is still left after 5 s |

`stalled` and `no_media` remain as health values, because evictions, the interface check and `pomona_serving` need them. Both make the score 0.

## Measurements

On three or four cores of a machine with a load average of about 100, with 300 calls at the full rate on the segment:

| Fault | Result |
|---|---|
| 3% loss at an engine | Left after 797 and 786 ms |
| 10% loss at the active | Left after 456 and 487 ms |
| An SBC with a quarter of the legs, for the active only | Gaps of 241 and 242 ms. Before: the whole fault |
| Four cuts of the active's media link, at 5 setups/s | Gaps of 22 to 23 ms |
| The same at 2,000 setups/s, in two runs | 30 to 42 ms, after 10 to 16 ms of silence. The cause of the difference was not traced |
| No fault: 14 runs of 8 s beside three busy loops, half of them on XDP | No handover and no drain |

In virtual time, the successor of a cut link serves within 20 ms.

## Wrong guesses

- A link's silence adapted the timeout whenever it had been measured as short. A replaced active stops measuring, so each real failure raised its timeout to 18 ms, and the fourth cut in a row lost two packets.
- A standby that had not yet confirmed an engine counted as lacking it. For 300 ms after an engine's start that blocked every voluntary handover, and a setup was refused
  (`FencingTest.SetupIsNotAcknowledgedBeforeTheStandbysHaveIt`). Only a claim to have more engines needs the confirmation.
- The lab of release 0.2.0 counts an echo request as signaling, so the upgrade test, which uses it, now bounds that counter by the number of probes.

## What remains

- A group without engines measures no loss. Loss on the path to an SBC is not measured, because SBCs limit their ICMP rate.
- An active that an SBC has never answered takes it for one that answers nobody.
- An SBC that is dead for all relays already costs the factor 0.75 on every relay. A second SBC then counts only with its share.
- A standby of release 0.2.0 reports nothing about the SBCs, so it may get the role once when an SBC fails for all.
