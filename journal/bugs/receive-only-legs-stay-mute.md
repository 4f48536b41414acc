# Legs whose SBC only receives stayed mute after a restart that had lost nothing

**Found by** an independent tester of the core, and by the developer who listed what its fix had left.

**Symptom.** After an increase of `address_count`, a `ctl recover`, or a fleet's start from disk, a leg whose SBC sent neither RTP nor RTCP got no audio for the rest of its call.

**Cause.** Each of the three counted as a possible loss of changes, after which every leg waits for a packet from its SBC.

**Fix.** A change of `address_count` discards the votes, so the group is founded anew. If the founder's discarded view has the same voters, and a majority of their journals is intact, no change is missing. `JournalTest.IncreaseOfAddressCountLacksNoChange`

**A fix that failed.** In a fleet, a group gives up an endpoint at the commit of a teardown, so a start from disk can bring back a leg whose endpoint another group has used since. The commit "Resume receive-only legs after a fleet's start from disk" sent `GRANTED`, `REVOKED` and `RELEASE` only once that release was synced, and then let such legs resume with their claims. But one group's stalled disks then refused the setups of others, which seed 189 of `--basic-faults --http-only` showed, so it was reverted. The next attempt should wait for the sync only if the released leg's SBC does not send, because every other leg waits for a packet anyway. `FleetIssueTest.KnownIssueReceiveOnlyLegStaysMuteAfterAStartFromDisk`

**What stays.** After `ctl recover`, the survivor may have been evicted without knowing it, and the others may have acknowledged a teardown and a new call on that endpoint. The survivor's journal and packets are the same as if the call went on. A re-INVITE or an update ends the wait.
