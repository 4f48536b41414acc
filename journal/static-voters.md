# Static voters with synced vote files

This replaces the design of [voters.md](voters.md).

## Problem

Votes lived in tmpfs, so any voter might have forgotten what it promised. etcd recorded who could still be trusted, which made it a second consensus
system. Challenges, waivers, inherited votes, reserved epochs, cold starts and record histories each covered one gap between the two. Eight
expected-to-fail tests came from those gaps, and etcd was 5 of an installation's 16 daemons. The code was guessing one fact: who may vote.

## Options

| Option | Result |
|---|---|
| Keep etcd, and fix the eight cases | Three have impossibility arguments as long as a minority may continue through etcd |
| Volatile votes, with a recovery protocol as in Viewstamped Replication; not built | No sync on the takeover path, but a power loss of a majority always needs an operator or every host |
| Sync in the background; not built | A voter may again have forgotten its vote, which is what all the deleted code handled |
| **Sync before a vote is shown, and change the voters inside the view** | Two syncs per takeover. Without a majority the group stops |

With etcd stopped, release 0.2.0 already behaves as static Paxos. That showed the design to be sufficient before it was written, and it is the upgrade path.

What is given up: two relays need a witness, and the third of three successive failures among five voters now stops the group.

## A slow disk must not cost the lease

The plan was to hold a reply until its vote is synced. Then each eviction would hold the renewals of a 14 ms lease behind a sync, and a disk that takes 15 ms would interrupt all
audio. A silent voter also looks dead. So a voter answers at once, and the reply shows the last synced vote. It still grants under a ballot that is already synced, up to the
duration that a restart would wait.

Three rules followed, each because a sync can be longer than the protocol's timeouts:

- A ballot that waits for a syncing voter does not time out. Otherwise no election ends on disks slower than 28 ms. After 5 s the voter reports a failed disk.
- The proposer polls a syncing voter after an eighth of the time so far, from 100 µs. A second, deferred reply would be slightly faster, but would need a return path for frames in the witness.
- A rival yields after each voter's new promise, and not only after the first one that it sees, because phase 1 lasts until the slowest disk of the quorum has synced.

A restarted process can read a vote that its predecessor wrote and never synced. It writes the vote again before it shows it, which also covers new and migrated files.

## Old disks

A voter with an empty or torn file has a new incarnation, and does not count. A restored file is worse, because it is valid.

| Option | Result |
|---|---|
| Peers remember each voter's highest promise; not built | The dangerous peer is the one that has missed the same changes |
| A new inode for each write, named in the file; not built | Two syncs per write, so four per takeover |
| The inode's birth time in the file; not built | Misses `cp` onto the existing file |
| **The write's time in the file, compared with the change time** | No cost. No program can set the change time back. `chown` and `chmod` also discard the vote, which is safe |

A block-level rollback remains undetectable. Voters A and B choose a view that C misses; A fails, and B is rolled back. B and C then have exactly the state that they would have if B had
been off meanwhile and A had failed, and in that case they must continue. Engines that know the newer epoch still force a merge.

## Founding

The first start needs every voter. The same rule turned out to be the whole answer to a majority of lost disks: if every configured voter has promised, no relay can hold a lease, and no vote that
still exists is missing. So there is one procedure for both, and `ctl recover` is that procedure without the requirement. Its ballot has a new generation, so that voters which return with higher rounds do not
outrank it. etcd could veto a recovery on a relay that was only cut off. Nothing can now, except a reachable voter that still grants a lease, and `ctl`'s look at the peers.

## Wrong guesses

- **"The latest vote of any voter is safe to follow."** It is within one history. A witness from an earlier installation has a higher ballot and names voters that do not exist. The search now starts at the relay's
  own vote, and a new voter is admitted only after it has accepted the current view.
- **"Then follow only the voters that the view names."** A relay that joins a group of one, and misses the joint view, knows only the dead founder. It also follows any view that names its own incarnation.
- **"A lease never shrinks within a ballot."** Grants differ in length, so one from the old voters could outlast those of the new ones. The deadline is computed again when the voters change.
- **"A relay that is leaving is the worst candidate."** When three relays without witnesses all left at once, the last one now lost its lease, a restarted and empty relay won, and the only holder of the table exited. A listed relay now goes first.
- The random schedules found two limits. A relay with an empty disk whose file lists no other voter founds a group of its own, as a new one must. And after every disk is restored from backups, an epoch can repeat.

## Models

| Test | Bounds | States | Rules with a counterexample |
|---|---|---|---|
| `register` | 3 voters, 3 ballots, an eviction or a handover | 0.93 M | 12 |
| `lost_disks` | 2 ballots, 2 lost disks, an eviction or a handover | 3.7 M | 5 |
| `joint_voters` | One voter of three is replaced, under 2 ballots | 1.1 M | 4 |

The rule that a new ballot caps the remaining lease has no counterexample in these models any more. The code keeps it, because real grants differ in length.
