# A stale call whose sender ran on for 400 ms regained its port

**Found by** an independent tester of the promises. It was a listed assumption.

**Symptom.** An SBC lost a teardown, named the port in a new call, and sent the old call for 400 ms more. The old call was attached again, and its audio reached the port for over 2 s.

**Cause.** A new holder that had not yet sent a packet counted as silent, so 200 ms of the displaced call's RTP decided against it.

**Options.** The opposite history, a late copy that has displaced a live call, has the same requests and the same first packets.

| Option | A sender that runs on | A late copy |
|---|---|---|
| Decide after 200 ms, as before | Misdelivery | 200 ms of loss, and of the copy's prompt |
| Decide after 2 s | Nothing | 2 s of loss, and of the copy's prompt |
| **Mute both after 200 ms, and decide after 2 s** | The new call gets nothing until its first packet | 2 s of loss, and 200 ms of the copy's prompt |

**Fix.** The last one. The worker mutes the holder by itself at each `CheckHolder`, so it needs no log command and works between groups.

**Cost.** A live call that a copy without `request_order` has displaced is silent for 2.2 s instead of 0.2 s. `test_live_call_regains_its_port_from_a_late_setup` and
`LiveCallRegainsItsEndpointFromAStaleSetupOfAnotherGroup` asserted the old time, and now assert the new one from both sides.

**Limit.** A sender that runs on for over 2 s, while the new call sends nothing, still wins. Any bound has such a case.

**Tests.** `SourceMonitorTest.NewHolderIsMutedButKeepsItsEndpointUntilTheHolderTimeout` and `MutedHolderResumesWithItsNextPacketOrAfterTheRivalHasStopped`.
