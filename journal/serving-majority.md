# A working majority serves, and only one

**Problem.** The election was safe under random faults, but testers found states in which the wrong relay held the lease for good, two histories fought, or the status promised a takeover that failed. In each, a relay decided from its own links what only another relay knows. The entries in `bugs/` have the cases. Times are from the protocol's tests in virtual time, unless a script on real processes is named.

## A winner that cannot serve

| Option | Result |
|---|---|
| Pass the epoch on whenever its first entry has not committed in 1 s | Rejected without a run. A follower that loads a large journal or receives a snapshot takes longer than that, and each new epoch would restart the transfer |
| Propose a view for the better relay | Needs that relay's incarnation, which a partitioned winner does not have. It would have been a second mechanism |
| The active judges the others by the connected voters that they report, and an unestablished one also yields to any relay that only a voter hears | Fixed the testers' cases: on real processes, audio returned 0.79 s after the last start, against never. But `LastingFaults` then failed in 6 of 400 seeds. In each, an active that still forwarded could not commit, and could not see that another relay had a majority, because it was cut off from that relay or from its voters. In four, its lease rested on a voter with a hung disk |
| **Each relay judges itself, and the voters pass its offer on. The winner steps down on an offer, and abstains for 250 ms** | Chosen. No failure in the same seeds. Audio returns within 400 ms of the better relay's start |

An active that already forwards yields only to an offer with an adequate score and as many engines. If all relays lack links, it stays, because a successor could not commit its first entry and would forward nothing.

`LastingFaults` is the general check. It applies one to five faults that never end, and requires a commit if the test's own model of the links and disks has a working majority with the log. It then injects a failure that a random relay's status calls survived, and requires a commit within 500 ms.

## Two histories after a recovery

| Option | Result |
|---|---|
| Let the voter handle an unknown relay's requests, as a witness does | Rejected. An accept does not check grants, so an old majority that has seen the new generation could overwrite the recovered group's votes |
| A refusal that shows the vote | Chosen. It fails if a firewall drops the removed host, so it is not enough |
| Trust a refusal from any incarnation | Rejected. A relay with an empty disk and a wrong file founds a group of its own, and its refusal would stop the real active for good |
| Stand down after being outbid twice | Rejected. The old active would serve its old table for one epoch, and both sides would count the same events |
| **Go above an epoch that no voter knows only while all relays of the view answer** | Chosen. The recovered view names only voters that answered, while the old view names the relay that recovered. So the rule tells the sides apart without a timer |

The rules only remove ballots, so the Spin models still cover every run. Storing another voter's accepted view equals the late arrival of its accept request.

## Addresses of removed voters

In the view, they would have reached new relays too, but the largest joint view already needs about 1,400 of a heartbeat's 1,472 bytes. They are in the relay's own vote file instead, which is written with the view anyway.
