# Legs whose SBC only receives stayed mute after a restart that had lost nothing

**Found by** an independent tester of the core, and by the developer who listed what its fix had left.

**Symptom.** After an increase of `address_count`, a `ctl recover`, or a fleet's start from disk, a leg whose SBC sent neither RTP nor RTCP got no audio for the rest of its call.

**Cause.** Each of the three counted as a possible loss of changes, after which every leg waits for a packet from its SBC.

**Fix.** A change of `address_count` discards the votes, so the group is founded anew. If the founder's discarded view has the same voters, and a majority of their journals is intact, no change is missing. `JournalTest.IncreaseOfAddressCountLacksNoChange`

In a fleet, a group gave up an endpoint at the commit of a teardown, so a start from disk could bring back a leg whose endpoint another group had used since. It now sends `GRANTED`, `REVOKED` or `RELEASE` only once the release of that endpoint is synced. The drain takes longer than a sync, so that costs time only while disks stall. A leg whose SBC only receives then needs nothing but its claim. `FleetTest.ReceiveOnlyLegResumesAfterAStartFromDisk`

**What stays.** After `ctl recover`, the survivor may have been evicted without knowing it, and the others may have acknowledged a teardown and a new call on that endpoint. The survivor's journal and packets are the same as if the call went on. A re-INVITE or an update ends the wait.
