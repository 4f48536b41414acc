# The largest group's heartbeat exceeds one frame

**Found by.** A review of the size test, whose voter sets had no challengers.

**Symptom.** With 5 relays, 4 witnesses and 5 voter sets, a heartbeat had up to 1,635 bytes. Receivers refuse more than
1,472, so witnesses could not have learned that record. It was shown in the codec, not in a running group.

**Cause.** Each challenger repeated the incarnation that its entry in `voters` already had.

**Fix.** The encoded record omits it, which saves up to 225 bytes. Records that have it still decode.

**Tests.** `HeartbeatCodec.LargestHeartbeatWithChallengersFitsInOneFrame`.
