# Three claims were refused wrongly, or late

**Found by** an independent tester of fleets.

| Symptom | Cause | Fix | Test, in `FleetTest` |
|---|---|---|---|
| A hold was refused while another group was down, because that group held the port after the leg's | Each re-INVITE claims a missing RTCP endpoint again, and any failed claim failed the request | An RTCP endpoint that the leg has done without stays lost | `ReinviteThatKeepsItsEndpointsSucceedsWhileAnotherGroupIsDown` |
| With an SBC above 466 ms of round trip, a setup was refused because the holder "does not answer" | The reply waited for the drain of the slow path, and the timeout assumed the configured drain | The holder replies `DRAINING` meanwhile, which adds 1.5 s to the timeout | `SetupThatRevokesAClaimWaitsForTheDrainOfASlowSbc` |
| While claims were lost in one direction, each setup waited 0.7 s, and the status showed the group as up | Any datagram counted as an answer, including the other group's own pings | Each datagram lists the groups that its sender does not hear | `SetupsAreRefusedAtOnceWhileClaimsAreLostInOneDirection` |

A group that still sends is never taken for stopped, so `declare-gone` is refused for it as before. Groups of release 0.3.0 ignore both additions.
