# A relay exits 19 s after SIGTERM while DNS is silent

**Found by.** An independent test with a mock name server.

**Symptom.** The relay left its group at once, but the process stayed.

**Cause.** The destructor of Asio's `io_context` joins its resolver thread, which was in `getaddrinfo`.

**Fix.** Each lookup runs on a detached thread, whose result is discarded once the resolver is gone. A literal address
needs no lookup.

**Tests.** `HttpClientTest.DestructorDoesNotWaitForALookup`.
