# An abandoned HTTP request silenced a live call

**Found by** an independent test of the core. A connection lost its packets for 30 s. The client closed it, deleted the call and reused the
port. Its kernel delivered the `PUT` after 54 s, which created the call and detached the live one. Likewise, a late `PATCH` with `If-Match: *`
undid a later one.

**Cause.** Linux retransmits a closed socket's data for about 100 s, and a tombstone lasts 32 s.

**Fix.** A `DELETE` that finds neither a call nor a tombstone blocks the identifier for 120 s.

**Rejected.** Ignoring requests from closed connections: the FIN follows the retransmitted data by a round trip, and a client may half-close
on purpose. Keeping every tombstone for 120 s would break clients that reuse an identifier after the documented 32 s.

**Cost.** Tombstones are freed in order, so later ones stay in memory for up to 120 s behind such a marker.

**Open.** A copy of a `PUT` whose retry succeeded, if it arrives over 32 s after the `DELETE`, and the late `PATCH`. Without `request_order`,
each has the same bytes as a new request. No server can fix that: one client that sends A, B and A, and another whose copy of A arrives after its B, deliver the same
requests and need different results.

**Tests.** `LateRequestTest`, and `Operations.LatePatchUndoesALaterOneOnlyIfItIsUnconditional`. The call that such a `PUT` detaches [regains its port](../endpoint-candidates.md).
