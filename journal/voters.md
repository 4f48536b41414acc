# Voters instead of etcd

etcd and its record of the voters have since been replaced by [static voters](static-voters.md).

## Problem

At `fba855c` every takeover and eviction was an etcd write. A host that held the active and etcd's leader cost 150 to 340 ms, and without
etcd's quorum nobody took over. The lease needed every listed standby, so it lapsed with any of them; only a guard hid that, and only
behind a guard was the lease short enough to lose one packet. Heartbeats used one network.

## The rival, measured

The cheaper design keeps etcd and moves its leader off the active's host. `fba855c` with only the active's process killed is that design at
its best: behind a guard, with a 12 ms lease and a healthy leader.

`benchmarks/takeover/takeovers_and_etcd.toml`, 2,000 calls at the real packet rate, segment transport, 8 reserved cores of a 32-vCPU virtual
machine at a load average of 70 to 107, steal time below 0.2%. Three alternating runs. A wrapper moved etcd's data from the lab's tmpfs to the
machine's ext4 disk, where `fdatasync` took 3.3 ms (median) and 5.8 ms (p99) just afterwards. Worst gap in ms:

| | etcd, guard | Voters, two witnesses | Voters, no witness |
|---|---|---|---|
| The active alone, nine times | 20.5 to 21.7 | 20.6 to 21.5 | 20.6 to 21.6, and once 41.5 |
| With etcd's leader | 121 / 120 / 141 | 21.4 / 20.7 / 20.6 | 21.4 / 20.6 / 20.7 |
| While etcd is paused for a further second | 1,041 / 1,021 / 1,041 | 21.4 / 20.6 / 21.4 | 21.5 / 20.6 / 20.7 |
| The active's CPU, cores | 0.16 / 0.15 / 0.15 | 0.22 / 0.20 / 0.20 | 0.22 / 0.19 / 0.17 |

**For a plain crash the rival is as good.** I had expected the disk to cost it a second packet, but two syncs still fit in the 8 ms that its
lease leaves. Voters win where the rival cannot: without etcd's quorum, and without a guard, where it needs a 30 ms lease. The rival also
needs something to keep moving the leader. The CPU figures include the other changes since `fba855c`. I did not find the cause of the one
41.5 ms. No run had an unplanned takeover.

## Changing the voters

The plan was a joint change inside the register, with etcd holding a copy of the set for cold starts. That has two procedures, and etcd's copy
can lag, so a cold start cannot know which majorities to exclude. Instead etcd is written first and lists every set that may still be alive,
and a ballot collects promises from all of them. A new witness, a rebooted voter and a cold start are then the same steps.

The grant is checked in the promise, not in the accept. The old and the new set need not share a voter, but the promises include one of
every old majority.

Phase 1 needs only half of an even set. So two relays without witnesses continue with one etcd write, as before, with no further code. Dropping
a voter after 1 s of silence lets a group survive failures one at a time down to one relay, as it did before.

## Three relays without witnesses

`fba855c` survives the loss of two of three relays while etcd lives. We also want two relays to survive the loss of the third and etcd. Both at
once would let both sides of a partition go on, so one of them has to wait.

| Option | A host with etcd's leader fails | Two relays fail at once |
|---|---|---|
| Plain majority | One lease | Outage |
| etcd has two of five votes | Waits for etcd's election, even if the relay was a standby | One etcd write |
| **Majority, and a lone relay may challenge it through etcd** | One lease | 300 ms more |

Only the last was built. Losing one host is the common failure, so it gets the short path. This is slower than `fba855c` for two simultaneous
failures; witnesses remove the wait. With 120,000 calls at a scaled packet rate, on the shared machine, the gap was 1.1 s while the survivor
rebuilt its whole table, and 403 ms once the merge worked in place (one run each).

## Three of five voters

At first there was no challenge with witnesses, so losing two relays and a witness stopped a group that `fba855c` would have kept running.

| Option | The active and all of etcd | Two voters and all of etcd | Three voters |
|---|---|---|---|
| No challenge | One lease | One lease | Outage until an operator acts |
| A lone relay may challenge; not built | Outage from 300 ms on | The same | 300 ms |
| **A relay and a second voter may challenge** | One lease | Outage from 300 ms until etcd is back | 300 ms |

The middle column got worse, but `fba855c` did not survive it either, and [failover.md](../docs/failover.md#without-a-majority) shows that no design has both.

Worst gap in ms of three runs each: 400 calls on the segment, four labs on eight cores of a shared machine. "etcd" is a pause of all members that ends
1.5 s after the crash. A wrapper removed `media.guard` from the configuration that the lab of `fba855c` writes. Without witnesses, the rows with etcd's
leader stand for one of the guide's three hosts, and the last row but one for two of them. The guide itself was not run.

| Failure | `fba855c` | No witnesses | Two witnesses |
|---|---|---|---|
| The active | 41 | 21 | 21 |
| The active and etcd's leader | 101 to 121 | 21 | 21 |
| A standby and etcd's leader | 104 to 156 | 0 | 0 |
| The active, 0.5 s after etcd | 1,521 to 1,541 | 21 | 21 |
| The active and etcd | 1,521 to 1,526 | 1,228 to 1,240 | 21 |
| A standby and etcd | 1,482 to 1,488 | 1,223 to 1,238 | 0 to 24 |
| The active and a standby | 41 | 341 | 21 |
| The same, and etcd | 1,521 | See below | 1,221 to 1,222 |
| The active, a standby and a witness | | | 341 to 342 |

I had believed that `fba855c` survives a standby together with etcd. With its defaults it does not.

The table also found a fault. The relay that was left without peers and etcd waived its right to challenge, although nobody could hear the waiver, and audio never
returned. A relay now waives only while it reaches a majority.

## Reboots while etcd is down

A rebooted voter had no vote until etcd recorded it, so the third reboot ended the majority. Changing the set inside the register would again let etcd's copy
lag. Instead the set stays as it is, and the new incarnation inherits the old one's vote. That needs promises to expire, as grants do; Spin has a counterexample
without that, and one without the majority's confirmation. The heir never challenges, so it need not remember a waiver.

## False takeovers

`control_outage_then_crash` failed 5 of 60 runs with six labs on eight cores. In the three that I read, a takeover during the outage followed a silence of
about 30 to 50 ms. Votes then pass through workers and the segment, which have no real-time priority and no second thread. A voter that answers only on the media network
now grants 16 times its longest recent round trip, up to 100 ms. A standby also waits after short stalls of the network, and not only after those above 50 ms.

With both, 60 of 60 runs passed. They were not measured separately, and the machine's other load differed. The price is the crash during the outage: the median worst
gap rose from 51 to 121 ms on those busy cores.

The rule for repeated stalls is meant for virtual machines like those of [fleet.md](fleet.md), where a memory of 20 s is shorter than the interval between stalls. It learns from
every voter's link, so mostly from stalls that cost nothing. Its factor and window are estimates, tested only in virtual time.

## Wrong guesses

The tests in virtual time and the Spin model found these after the rules had been written down.

- **A pre-vote does not prevent a duel.** At a round trip of 50 ms the replies are older than the rival's next ballot, and two relays outbid
  each other forever. Waiting per voter did not help. A relay without a lease now waits two round trips after it sees a new ballot.
- **Two notions of "reachable" in one decision.** An active that could not receive counted the voters as free, but not as responsive, and
  appended a set of itself alone that it could never activate.
- **A rebooted challenger vouched for the set that it had replaced**, and the epoch went back from 417 to 9. Only the incarnation that the set names counts now.
- **A challenger exempted itself** from the 300 ms limit, although its own write may have succeeded unanswered.
- **The list of sets filled up** after five interrupted cold starts, and stopped the group for good. A set that can never have a majority again now makes room.
- **Sending on the media network only after a loss** missed a control network that is slow but loses nothing.
- **Counting intervals without a reply as loss.** On 11 virtual machines with tens of milliseconds of jitter, replies arrive in bunches, and healthy
  actives handed over for `lossy_control`, losing packets. The estimate now compares the numbers of requests and replies, and that handover is a
  switchover. The same run evicted healthy standbys about 20 times in 75 s, so the eviction timeout now follows each standby's recent silences.

## Not built

Sending every heartbeat on both networks is simpler, but wakes every relay's first worker for each. The second renewal thread uses only the
control network, and acts only while the first is late. Loss on the media network does not count as bad health, because a saturated worker
would then pass the role around.
