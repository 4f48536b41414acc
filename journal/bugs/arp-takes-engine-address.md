# ARP could take a silent engine's address

**Found by** a review of the documented limits.

**Symptom.** Once an engine had answered no probe for 200 ms, any host on the media network could claim its address and receive its frames.

**Cause.** ARP is not authenticated, and a relay must follow an engine whose interface was replaced.

| Option | Result |
|---|---|
| Keep a verified MAC for an hour | Closes this, but the relay no longer follows an engine to a new interface |
| Put the MAC in the registration or the probe reply | Not built. An engine on kernel sockets would have to track its interface's MAC through bond failovers, and engines of 0.2.0 send none |
| Adopt the source MAC of an authenticated reply | Not built. With `balance-tlb` bonds it differs from the MAC that receives |
| **Probe the new MAC beside the old one** | Chosen. The probe's echoed incarnation is combined with the MAC, so the reply shows where the probe went, and no engine changes |

**Wrong guess.** We first rejected probing, because the other host can forward the probe. But a dead engine answers no forwarded probe, and one that resumes also answers
at its own MAC, which discards the candidate. A host gains the address only if it already carries all of a live engine's traffic.

**What remains** is the [assumption](../../docs/guarantees.md) that no untrusted host can use another's addresses. A relay believes ARP until an engine's first reply, and for SBCs
and the gateway, and a host can take a MAC on the switch. Only port security and ARP inspection close those.

**Tests.** `FencingTest.ArpDoesNotTakeTheAddressOfAnEngineWithoutARecentProbeReply` and `FollowsAnEngineToAnotherMacOnlyOnceItAnswersProbesThereAlone`.
