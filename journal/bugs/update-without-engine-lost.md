# An ng change without an engine is lost if all relays fail

**Closed** by [the removal of the merge](../merge-removal.md), which names the test that has this fault schedule now.

**Found by** an independent test of the ng protocol.

**Symptom.** While no engine is up, an update gets a `warning`. If all relays then fail, the call returns with its earlier description.

**Cause.** Relays and engines are the only nodes that store calls, and both do so in memory. The relays had the only copies.

**No fix within this design.** The active already writes the change to every engine that is still connected, and an engine that is not receives nothing. Refusing the
change would lose it in every such outage, not only in this double one: a proxy cannot reject the 2xx or ACK that carries it. Keeping it takes a store that outlives all relays, which
would put a disk or etcd on the signaling path and into the merge.

**Test.** `EngineOutageTest.KnownIssueUpdateWithoutAnEngineIsLostIfAllRelaysFail`.
