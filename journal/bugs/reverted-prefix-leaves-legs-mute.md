# A prefix that is removed and restored leaves receive-only legs mute

**Found by** an independent test of the operator's tools.

**Symptom.** The active reloaded `sbc_prefixes` with a typo, and the right value 0.2 s later. 18 of 18 legs whose SBC sent neither RTP nor RTCP stayed silent.

**Cause.** A leg on a foreign address [waits for a packet from its SBC](moved-sbc-prefix.md). Nothing else ends that wait.

**First examined, but not built.** Resuming the leg when its prefix returns can reach another call: the other group may have taken the endpoint meanwhile, if this call's teardown was lost.
A limit on the time does not exclude that, because each relay reloads separately, and the other group may have had the prefix long before and may still have it.
A leg also does not record why it waits, so the same step would resume the legs that a merge has stopped.

**Fix.** With [claims](../endpoint-claims.md), another group can take the endpoint only by asking this one, so no leg waits. Nor does one wait in a single group.
Between groups without an `address` the argument above still holds.

**Tests.** `FleetTest.ReceiveOnlyLegKeepsItsAudioWhileItsPrefixMovesAndReturns` and `EndpointReuseTest.ReceiveOnlyLegKeepsItsAudioWhileItsPrefixIsMissing`.
