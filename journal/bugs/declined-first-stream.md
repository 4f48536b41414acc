# A declined first stream decided for the whole call

**Found by** an independent tester of the clients.

**Symptom.** An offer had an SRTP line and a plain line, and the answer took only the first. If an older call still had the callee's port, the callee got that call's media for as long as it existed.
Such a call also had the hold timeout instead of the idle timeout, `play DTMF` got `ok` and played nothing, and `address` selected no party.

**Cause.** The plain line has the first pair of legs, and the code read only that pair. A declined stream has the address 0, which counted as a hold with 0.0.0.0, so none of the party's legs took its endpoint.

**Fix.** The origin of an endpoint and the hold with 0.0.0.0 are kept per stream, and port 0 is no hold. The timeout follows the first audio that has an endpoint, and the media commands skip a declined first pair. There is no cost.

**Tests.** `OpaqueStream.EachStreamTakesItsEndpointWhateverTheFirstOneHas`, `OpaqueStream.DeclinedPlainAudioIsNotTheCallsAudio`, `ReplicatedTable.AudioOnTheSecondPairSelectsTheIdleTimeout`.
