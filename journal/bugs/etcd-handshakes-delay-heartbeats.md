# TLS handshakes with etcd delayed heartbeats

etcd and its record of the voters have since been replaced by [static voters](../static-voters.md).

**Found by** an independent test of the operator's tools.

**Symptom.** With RSA 4096 keys, each resumption of a paused etcd caused a takeover or an eviction, and the group could stay without etcd for over 10 s.

**Cause.** Every poll during the pause opened another connection to each member. All handshakes then ran at once, in etcd and on the heartbeat thread.

**Fix.** The etcd client has its own thread, and at most two unanswered handshakes per member.

**Cost.** One thread per relay.

**Test.** `HttpClientTest.StartsNoFurtherHandshakeWithASilentServer`.
